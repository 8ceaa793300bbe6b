# A readable API key was accepted

**Found by** a model-run test of the guards: `api.tls_key_file` was accepted with mode 644, although every other key is refused then.

**Cause.** The PEM files had a reader of their own.

**Fix.** The key goes through `SecretReader`, at a start and at each reload. A renewed key with a wrong mode leaves the previous certificate in use, with a warning.
Allowing mode 640, as Debian's group `ssl-cert` has it, was rejected so that all keys keep one rule.

**Cost.** A node or mirror with such a file does not start until its mode is 600, 400 or 440.

**Test.** `ApiCertificateTest`, which failed before.
