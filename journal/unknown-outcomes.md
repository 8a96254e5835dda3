# Which side of a change a failure is on

## The problem

Exit status 1 promises that nothing changed. The client judged that by the failure's kind, and only `UNAVAILABLE` counted as unknown. So [`erase` exited with 1 after its commit](bugs/erase-exits-1-after-its-commit.md)
when the next step met a stop. A retry's `NOT_FOUND` also spoke for an earlier try whose answer was lost. The Python client told a missing right from an expired credential by words in the message.

## Options

| | Verdict |
|---|---|
| Every failure of a change is unknown | A taken name would exit with 3. |
| The leader counts its proposals during the request | Other requests' proposals would count, so any refusal under load would be unknown. |
| Any `UNAVAILABLE` before a refusal makes it unknown | A new leader says that to everything for a moment. |
| Any try without an answer makes it unknown | The client also asks other voters when the leader is slow, so one dead voter would do it. |
| **The server marks the failure, and the client also counts earlier tries that had no answer** | Chosen. |

Handlers put their checks first, and the rest inside `Proposed`. `ChangeInDoubt` follows a request's tries. A try that was sent *after* the one that was refused doesn't count: it is like any late copy.
`erase` also tries the witness afresh before it writes its list, so the case that began this is now a true refusal.

A command that can't print its report has made its change all the same, so it exits with 3 too.

Flight needed no new field. The gateway gives `UNKNOWN` for whatever fails after a commit. Python goes by the status alone.

## Tests

`UnknownOutcomesTest`, and `HistoriesDrill`, in which a value whose erasure was refused must still decode.
