#!/usr/bin/env bash
# A dictionary of user names holds Margarethe_Oberholzer7, which has nothing in common with any other value. After `erase` has said "gone", all of it but
# the last digit is still in plain text in every voter's catalog/, and goes into every later backup.
# Cause: the scan for spellings keeps the text before a value's number (TextSpellings, 227), and likewise an address's domain (:117).
# Command.Commit and RuleLog store those for good, and an erasure doesn't touch them.
# Right: no file of a node or of the next backup has the name. CONTROL=1 makes the dictionary --as bytes, which keeps no spellings.
set -u
pc=$PWD/bin/permacode
work=$(mktemp -d)
cd "$work" || exit 2
export XDG_STATE_HOME=$work/state
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
trap 'j=$(jobs -rp); [ -z "$j" ] || kill $j 2>/dev/null; wait; [ ! -d cl ] || "$pc" cluster stop --dir cl >>log 2>&1; cd ..; rm -rf "$work"' EXIT
p() { "$pc" "$@"; }
must() { "$@" >>log 2>&1 || {
  echo "set-up failed: $*"
  tail -3 log
  exit 2
}; }
cluster() {
  must p cluster start --dir cl --nodes "$1" --base-port "${PORT:?}" --node-memory 384m --no-worker
  export PERMACODE_CLUSTER=$(cat cl/address)
}
cluster 3
must p create d --shards 4 ${CONTROL:+--as bytes}
{
  seq -f 'user_%.0f' 1000
  echo Margarethe_Oberholzer7
} >hour.txt
echo Margarethe_Oberholzer7 >one.txt
must p load d hour.txt
p erase d one.txt --confirm d --json >said || exit 2
cat said
grep -q '"found":1,.*"state":"gone","unreached":\[\]' said || exit 2
must p backup d --to backup
must p cluster stop --dir cl
cluster 3
if grep -rail margarethe_oberholzer cl/node-?/ backup; then
  echo "FAULT: these files have the erased name"
  exit 1
fi
echo OK
