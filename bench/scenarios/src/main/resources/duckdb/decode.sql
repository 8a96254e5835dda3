-- phase: decode
SET preserve_insertion_order = false;
COPY (
  SELECT (file_index::BIGINT << 32) | file_row_number AS place, user_id::VARCHAR AS value
  FROM read_parquet(:input) JOIN dictionary ON user_id_code = code
) TO :output (FORMAT parquet, PER_THREAD_OUTPUT);
