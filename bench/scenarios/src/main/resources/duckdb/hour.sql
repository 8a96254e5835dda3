-- phase: settings
SET preserve_insertion_order = false;
-- Keep the hour on the build side of the join, and only stream the dictionary past it.
SET disabled_optimizers = 'join_order,build_side_probe_side';
SET VARIABLE size = (SELECT max(code) FROM dictionary);
-- phase: join
CREATE TEMP TABLE joined AS
  SELECT place, code, CASE WHEN code IS NULL THEN hour.user_id END AS missed
  FROM dictionary RIGHT JOIN :rows AS hour ON dictionary.user_id = hour.user_id;
-- phase: distinct
CREATE TEMP TABLE new_ids AS SELECT DISTINCT missed FROM joined WHERE code IS NULL;
CREATE TEMP VIEW numbered AS SELECT missed, getvariable('size') + 1 + rowid AS code FROM new_ids;
-- phase: store
INSERT INTO dictionary FROM numbered;
CHECKPOINT;
-- phase: write
-- Each code with its row's place, in any order: DuckDB is spared the sort into row order.
COPY (
  SELECT place, code FROM joined WHERE code IS NOT NULL
  UNION ALL
  SELECT place, code
  FROM (SELECT place, missed FROM joined WHERE code IS NULL) JOIN numbered USING (missed)
) TO :output (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0, PER_THREAD_OUTPUT);
