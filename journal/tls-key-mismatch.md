# A TLS key that did not match its certificate was accepted

Seen once by an independent model-run test.

**Cause.** The key and the certificate were parsed separately, and nothing compared them.

**Fix.** Reading `tls.key`, or the API's PEM files, signs with the key and verifies with the certificate. API keys other than EC, RSA and EdDSA
are not checked.

**Test.** Seen failing without the fix: `TlsKeyTest.refusesTheCertificateOfAnotherKey`. `refusesPemFilesOfDifferentKeys` covers the new check of PEM files.

**Cost.** One signature and one verification per key at the start. Not measured.
