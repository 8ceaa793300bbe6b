# The API ignored what it did not know

**Symptom.** `/v1/entries?member=south` returned every member's entries, and a misspelled `member_id` or `type` gave an empty list.

**Fix.** A route declares its query parameters, and `OpenApiTest` compares them with the document. Tracking which parameters a handler reads was not chosen: a submission would
be refused after its effect. `FilterValidator` refuses a member or type after a barrier. A former member stays valid, so a process reads each epoch transition once, when it first meets an ID outside the snapshot.

| Exception | Reason |
| --- | --- |
| `known_epoch` on every route | The manual describes it for all routes, and the fault recorder and the example dispatcher add it to any request. It selects nothing. |
| The explorer's files | Mail programs append parameters to links. |
| An unknown type in `/v1/schedules` | `propose` asks about all rows of a file at once, so one bad row would cost the others their warning. |

**Test.** `QueryParametersTest`, which failed without the fix.
