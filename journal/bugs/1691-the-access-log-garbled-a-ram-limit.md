# 1691: The access log garbled a RAM limit

- **Found by.** Reading the access log after each command that an operator may give.
- **How it showed.** `volume ram-limit db 10%` had the detail `Some(Share(100000))`.
- **Cause.** The value was printed in Rust's debug form.
- **Fix.** It is printed as it is typed, and no limit as `100%`.
- **Test.** `access_log::each_command_opening_and_refusal_names_its_credential`.
