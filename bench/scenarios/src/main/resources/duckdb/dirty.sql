-- Hours of events. Each row has the id that was meant, and the cell that a tool made of it.
CREATE MACRO draw(place, what) AS
  md5_number_lower(concat_ws('/', getvariable('seed'), place, what)) / 2 ** 64;
CREATE MACRO pick(choices, chance) AS choices[1 + floor(chance * len(choices))::INT];
CREATE MACRO by_kind(uuids, integers) AS if(getvariable('kind') = 'uuid', uuids, integers);

-- A third of the integers are beyond what a double holds.
CREATE MACRO id_of(person) AS by_kind(
  md5(getvariable('seed') || '/' || person)::UUID::VARCHAR,
  (1000 + 7919 * person + if(person % 3 = 0, 1500000000000000000, 0))::VARCHAR);

CREATE MACRO spellings(id) AS by_kind(
  [upper(id), replace(id, '-', ''), '{' || upper(id) || '}', 'urn:uuid:' || id, id || ' '],
  ['00' || id, '+' || id, ' ' || id, id || if(len(id) < 16, '.0', '.0000000000')]);

-- The last three are the id of those who have opted out.
CREATE MACRO nulls() AS list_concat(
  [NULL, '', '\N', 'NULL', 'null', 'None', 'NaN'],
  by_kind(
    ['00000000-0000-0000-0000-000000000000', repeat('0', 32), '{' || repeat('0', 32) || '}'],
    ['0', '000', '0.0']));

CREATE MACRO junk(id) AS
  ['{IFA}', '[IDFA]', 'unknown', 'undefined', 'n/a', '1.23457E+11', '#REF!', id[:20] || '…'];

-- Part 0 has a typed column. One other part in ten is all in one other spelling. Part 5 is empty.
CREATE TABLE events AS
WITH drawn AS (
  SELECT hour, n, n % 5 AS part, n // 5 + 1 AS row, hour || ':' || n AS place,
    'campaign-' || floor(20 * draw(place, 'campaign') ** 2)::INT AS campaign,
    id_of(floor((hour + 1) * getvariable('rows') * draw(place, 'person') ** 3)::BIGINT) AS meant,
    draw(place, 'dirt') AS dirt, draw(place, 'which') AS which,
    draw(hour || '#' || part, 'source') AS source
  FROM range(getvariable('hours')) h(hour), range(getvariable('rows')) r(n))
SELECT hour, part, row, campaign,
  CASE WHEN dirt < 0.02 THEN 'null' WHEN dirt < 0.024 AND part > 0 THEN 'invalid' END AS fate,
  if(fate IS NULL, meant, NULL) AS clean,
  CASE
    WHEN part = 0 THEN clean
    WHEN fate = 'null' THEN pick(nulls(), which)
    WHEN fate = 'invalid' THEN pick(junk(meant), which)
    WHEN source < 0.1 THEN pick(spellings(meant), 10 * source)
    WHEN dirt > 0.99 THEN pick(spellings(meant), which)
    ELSE meant
  END AS cell
FROM drawn
ORDER BY hour;
