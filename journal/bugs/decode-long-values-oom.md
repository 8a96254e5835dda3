# decode-long-values-oom, one-row-load-out-of-memory, one-small-call-ends-the-gateway

Found by an independent tester (a model), reading the code.

**How it showed.** With long values, Spark's `decode` ran out of heap. So did the command and the gateway, when one row made them read a dictionary
for its spellings.

**Cause.** They decoded 8,192 codes at a time, whatever those weighed.

**Fix.** The pipeline's `Decoder` is now the client's, and all three go through it. A part is at most 4 MiB, and less where each core has little
memory.

**Test.** `SurveyOfLongValuesTest` and `ValueChecks.longValuesAreDecodedInLittleMemory`.

**Cost.** A batch that proves too large is asked for again in halves.
