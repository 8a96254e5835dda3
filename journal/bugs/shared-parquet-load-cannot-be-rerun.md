# A load of a Parquet file that workers shared could never be run again

- **Found by:** An independent tester (a model).
- **Showed as:** Each rerun died of an `ArrayIndexOutOfBoundsException`, and its note then stopped the readers of a sound hour.
- **Cause:** To send strings again, `WorkersCoder` looked up every batch's receipt, and the batches that only assemble a shared file have none.
- **Fix:** Only batches that are read are asked.
- **Test:** `OnWorkersTest.aLoadOfAParquetFileThatWorkersShareCanBeRunAgain`.
- **Cost:** None.
