-- phase: retention
SET preserve_insertion_order = false;
COPY (
  SELECT campaign, count(*) FILTER (first_half <> last_half) AS users
  FROM (
    SELECT campaign, min(half) AS first_half, max(half) AS last_half
    FROM read_parquet(:input, hive_partitioning = true)
    GROUP BY campaign, user_id
  )
  GROUP BY campaign
) TO :output (FORMAT csv, HEADER false, DELIMITER '\t');
