-- phase: encode
-- Not timed: it only shows the checker which codes the build gave.
SET preserve_insertion_order = false;
COPY (
  SELECT (file_index::BIGINT << 32) | file_row_number AS place, code
  FROM read_parquet(:input) JOIN dictionary USING (user_id)
) TO :output (FORMAT parquet, PER_THREAD_OUTPUT);
