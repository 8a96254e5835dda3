-- phase: settings
SET preserve_insertion_order = false;
-- Keep the hour on the build side of each join, and only stream the dictionary past it.
SET disabled_optimizers = 'join_order,build_side_probe_side';
CREATE TEMP VIEW hour AS
  SELECT *, (file_index::BIGINT << 32) | file_row_number AS place FROM read_parquet(:input);
-- phase: users
CREATE TABLE IF NOT EXISTS users (id UUID, code BIGINT);
SET VARIABLE size = (SELECT count(*) FROM users);
CREATE TEMP TABLE met_users AS
  SELECT met.id, code
  FROM users RIGHT JOIN (SELECT DISTINCT user_id::UUID AS id FROM hour) AS met USING (id);
CREATE TEMP TABLE new_users AS SELECT id FROM met_users WHERE code IS NULL;
INSERT INTO users SELECT id, getvariable('size') + 1 + rowid FROM new_users;
INSERT INTO met_users SELECT id, getvariable('size') + 1 + rowid FROM new_users;
-- phase: devices
CREATE TABLE IF NOT EXISTS devices (id UUID, code BIGINT);
SET VARIABLE size = (SELECT count(*) FROM devices);
CREATE TEMP TABLE met_devices AS
  SELECT met.id, code
  FROM devices RIGHT JOIN (SELECT DISTINCT device_id::UUID AS id FROM hour) AS met USING (id);
CREATE TEMP TABLE new_devices AS SELECT id FROM met_devices WHERE code IS NULL;
INSERT INTO devices SELECT id, getvariable('size') + 1 + rowid FROM new_devices;
INSERT INTO met_devices SELECT id, getvariable('size') + 1 + rowid FROM new_devices;
-- phase: campaigns
CREATE TABLE IF NOT EXISTS campaigns (id VARCHAR, code BIGINT);
SET VARIABLE size = (SELECT count(*) FROM campaigns);
CREATE TEMP TABLE met_campaigns AS
  SELECT met.id, code
  FROM campaigns RIGHT JOIN (SELECT DISTINCT campaign::VARCHAR AS id FROM hour) AS met USING (id);
CREATE TEMP TABLE new_campaigns AS SELECT id FROM met_campaigns WHERE code IS NULL;
INSERT INTO campaigns SELECT id, getvariable('size') + 1 + rowid FROM new_campaigns;
INSERT INTO met_campaigns SELECT id, getvariable('size') + 1 + rowid FROM new_campaigns;
-- phase: store
CHECKPOINT;
-- phase: write
-- Each row with its place, in any order: DuckDB is spared the sort into row order.
COPY (
  SELECT hour.*, u.code AS user_id_code, d.code AS device_id_code, c.code AS campaign_code
  FROM hour
  JOIN (FROM met_users WHERE code IS NOT NULL) AS u ON user_id::UUID = u.id
  JOIN (FROM met_devices WHERE code IS NOT NULL) AS d ON device_id::UUID = d.id
  JOIN (FROM met_campaigns WHERE code IS NOT NULL) AS c ON campaign = c.id
) TO :output (FORMAT parquet, PER_THREAD_OUTPUT);
