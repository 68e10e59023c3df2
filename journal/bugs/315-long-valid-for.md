# `--valid-for 9999y` aborted

Comparing the end of the credential with the certificate's last date converted it to a type that ends in the year 9999, which panicked.
The comparison is now made between two `SystemTime`s, and such a credential lasts as long as a certificate can.

Test: `a_credential_may_last_past_the_last_date_of_a_certificate`.

Found by: the review of 317d1f6.
