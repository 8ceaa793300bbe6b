# Tests that could fail now and then

A model's review of the test suite found these by reading. Only the failure of the scenarios was reproduced.

| Test | Cause | Fix |
| --- | --- | --- |
| `Version1NetworkTest`, `ReleasedClusterTest`, the tutorial check | Their ports are fixed, by a genesis or by the text, within the range from which a new devnet draws. Only `ReleasedClusterTest` excluded another build. | `PortReservation` omits those ports, which `PortReservationTest` checks. Each of the three holds a file lock while its nodes run. Another program on those ports still fails them. |
| `ScenariosTest` | At the time scale 0.06, `kill-leader` kills three of four nodes within 2 s. The delayed steps began about 13 s later, whether or not the nodes had restarted. With the same commands on one core of a loaded machine, five proposals with a deadline of 10 s got `deadline_passed`. | The steps from `delayed` on are a second run, which starts when all nodes are ready. The steps, rates, timeouts and assertions are the same. The restarts must still end within the other proposals' deadline of 60 s. |
| `RefusalTest` and `ClientTest`, a repeat after the deadline | The set-up needed a proposal to open within 5 s. | After `deadline_passed`, the set-up signs a new one with twice the lifetime. The assertions are not repeated. |
| `RefusalTest`, a quota refusal | The client gives up halfway to a deadline of 2 s, so a pause of 1 s changed the error code. | The deadline is 40 s. The client reads the system clock, so a pause of 20 s still fails the test. |
| `RefusalTest`, a recovering node | The client's retry budget grew while the test signed 1,000 proposals. | It signs them first. One run then had 21 refusals, against the limit of 500. |

`.ci/run` skipped the conformance vectors silently without `CIRRANE_VECTORS`, and now says so.

The cost is about 20 s in `RefusalTest`, and a second start-up of 8 s in `ScenariosTest`.
