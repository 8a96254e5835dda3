-- phase: settings
SET preserve_insertion_order = false;
-- phase: distinct
CREATE TEMP TABLE ids AS SELECT DISTINCT user_id FROM read_parquet(:input);
-- phase: store
-- rowid numbers rows in parallel; row_number() would not.
CREATE TABLE dictionary AS SELECT user_id, rowid + 1 AS code FROM ids;
CHECKPOINT;
