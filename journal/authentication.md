# Authentication

Every connection opens with mutual TLS 1.3, and on loopback both ends then close TLS and go on in the clear.
[docs/security.md](../docs/security.md) describes the result.
