#!/usr/bin/env bash
# A target on a mounted disk has write.object-storage.enabled. Each load commits a version, and then
# fails for a missing folder.
# Right: it loads, or is refused before its commit. CONTROL=1 sets that property to false.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

load() { pc load d $EVENTS --column user_id --out $CODED --memory 512m; }
[[ $CONTROL ]] && hashed=false || hashed=true
start_cluster
pyiceberg 'append({"user_id": "ann"})'
must load
pyiceberg "
lake.load_table('db.coded').transaction().set_properties({'write.object-storage.enabled': '$hashed'}).commit_transaction()
append({'user_id': 'bob'})"
load 2>said
(($? == 3)) || right
must grep -qi 'no such file' said
fault "$(<said)"
