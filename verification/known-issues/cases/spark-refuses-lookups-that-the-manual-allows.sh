#!/usr/bin/env bash
# Spark refuses a lookup of an outer column in a LATERAL subquery that has an aggregate, and
# decoding max(code) beside two count(DISTINCT ...).
# Right: their rows. CONTROL=1 has a scalar subquery, and one count(DISTINCT ...).
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
spark_job <<'PY'
def ask(query):
    try: return rows(query)
    except Exception as refusal: return str(refusal).split("PermacodeException: ")[1].splitlines()[0]

sql("use spark_catalog.default")
sql("create table events using parquet as select id % 2 day, id % 3 site, permacode_assign('ann', 'd') code from range(6)")
sql("create temp view asked as select if(id = 0, 'ann', 'bob') who from range(2)")
own = "select count(*) n from events where code = permacode_find(asked.who, 'd')"
got = [ask(f"select who, ({own}) from asked" if CONTROL else f"select who, n from asked, lateral ({own})"),
    ask(f"select permacode_decode(max(code), 'd'), count(distinct day), {3 if CONTROL else 'count(distinct site)'} from events")]
verdict(got == [[("ann", 6), ("bob", 0)], [("ann", 2, 3)]], str(got))
PY
