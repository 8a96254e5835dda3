-- phase: encode
-- Not timed: it only shows the checker which codes the build gave.
SET preserve_insertion_order = false;
COPY (
  SELECT (file_index::BIGINT << 32) | file_row_number AS place, code
  FROM read_parquet(:input) AS ids JOIN dictionary ON dictionary.user_id = ids.user_id::UUID
) TO :output (FORMAT parquet, PER_THREAD_OUTPUT);
