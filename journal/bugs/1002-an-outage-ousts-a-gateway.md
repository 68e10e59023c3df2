# 1002: an outage lets a second gateway in

**Found by** the test of the libraries and NBD at 3899fcad. [It was fixed](1002-an-outage-is-no-sign-of-a-dead-engine.md).

In 5 of 16 outages of 5 s, a second `nbd --exclusive` ousted the first. By reading, `on_attend` counts as the holder's silence a time in which the server heard nobody, so 920's fix does not close it.
Count from when the asker's own connection was welcomed. Test: untrue/outage_lets_a_second_gateway_in.py.
