-- phase: export
SET preserve_insertion_order = false;
COPY (SELECT user_id::VARCHAR AS value, code FROM dictionary)
TO :output (FORMAT parquet, DICTIONARY_SIZE_LIMIT 0, PER_THREAD_OUTPUT);
