-- phase: settings
SET preserve_insertion_order = false;
SET disabled_optimizers = 'join_order,build_side_probe_side';
SET VARIABLE size = (SELECT max(code) FROM dictionary);
-- phase: join
-- With so few ids it pays to read the files twice.
CREATE TEMP TABLE ids AS SELECT DISTINCT user_id FROM :rows;
CREATE TEMP TABLE joined AS
  SELECT ids.user_id, code FROM dictionary RIGHT JOIN ids ON dictionary.user_id = cast_to_type(ids.user_id, dictionary.user_id);
-- phase: store
CREATE TEMP TABLE numbered AS
  SELECT user_id, getvariable('size') + row_number() OVER () AS code FROM joined WHERE code IS NULL;
INSERT INTO dictionary FROM numbered;
CHECKPOINT;
-- phase: write
COPY (
  SELECT place, code
  FROM :rows JOIN (FROM joined WHERE code IS NOT NULL UNION ALL FROM numbered) USING (user_id)
) TO :output (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0, PER_THREAD_OUTPUT);
