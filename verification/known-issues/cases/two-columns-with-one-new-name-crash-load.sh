#!/usr/bin/env bash
# A load of a table's columns user.id and user_id, whose codes would both be called user_id_code,
# ends with a Java trace.
# Right: a refusal names the clash. CONTROL=1 codes another second column.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

[[ $CONTROL ]] && second=other_id || second=user_id
start_cluster
pyiceberg 'append({"user": {"id": "ann"}, "user_id": "bob", "other_id": "cy"})'
pc load d $EVENTS --column user.id --also d=$second --out $CODED --memory 512m 2>said
grep -q 'This is a bug' said || right
fault "$(head -1 said)"
