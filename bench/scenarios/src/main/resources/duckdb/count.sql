-- phase: count
SET preserve_insertion_order = false;
COPY (
  SELECT campaign, count(DISTINCT user_id) AS users FROM read_parquet(:input) GROUP BY campaign
) TO :output (FORMAT csv, HEADER false, DELIMITER '\t');
