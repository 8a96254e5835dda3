# A reader's encode wrote to the catalog

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** An encode with `as`, by a `read` credential, added a record of spellings to the catalog's log.
- **Cause:** `Snapshot.reading` shares what it finds, and did so under the gateway's credential.
- **Fix:** The gateway's encodes use `Snapshot.readingPrivately`. `Dictionaries` keeps each dictionary's last survey, so that the next call reads only
  later strings. `checkAfterMiss` can share nothing there: the gateway's encodes are exact, so they doubt no spelling, and their own kind's survey is done by then.
- **Test:** `CallersRightsTest.aReadersSurveyStaysInTheGateway`.
- **Cost:** Each gateway reads the strings for itself, once after each start, and again for a version older than its last survey.
