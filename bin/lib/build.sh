# shellcheck shell=bash
# Builds a checkout when its sources have changed, and trains the JVM's caches of classes.
#
# Each state of the sources gets its own folder under target/launcher, which never changes once it
# is ready. Every process holds a shared lock on its folder, so a rebuild can't pull the jars from
# under a running node.

# Sets PERMACODE_LIB, unless it is set, to the folder of jars for the checkout or archive at $1.
find_build() {
  if [[ -n $PERMACODE_LIB ]]; then
    hold_build || true
  elif [[ ! -f $1/pom.xml ]]; then
    PERMACODE_LIB=$1/lib
  else
    until PERMACODE_LIB=$1/target/launcher/$(fingerprint "$1") && hold_build; do
      build_once "$1" "$PERMACODE_LIB" </dev/null >&2
    done
  fi
}

# Fails if the build is not ready, or was cleared away while this waited for the lock.
hold_build() {
  local ready=$PERMACODE_LIB/ready
  [[ -f $ready ]] && exec 9<"$ready" && flock --shared 9 && [[ -f $ready ]]
}

# A checksum of the JDK's version and of the modules up to cli, which are all that it can use.
fingerprint() (
  cd "$1" || exit
  shopt -s nullglob
  sources=(pom.xml bin/lib)
  while read -r line && [[ ${module:-} != cli ]]; do
    if [[ $line =~ \<module\>(.*)\</module\> ]]; then
      module=${BASH_REMATCH[1]}
      sources+=("$module/pom.xml" "$module"/*/main)
    fi
  done <pom.xml
  # Reading them all takes 25 ms, so the last sum stands until some file or folder is touched.
  printf -v now '%(%s)T' -1
  note=target/launcher/fingerprint
  if ! { [[ -f $note ]] && read -r sum since jdk <"$note" && [[ $jdk == "$JAVA_HOME" ]] && ((since < now)) &&
    [[ -z $(find "${sources[@]}" "$JAVA_HOME/release" -newerct "@$since" -print -quit 2>&1) ]]; }; then
    since=$((now - 2))
    sum=$({ find "${sources[@]}" -type f -exec cksum {} + && echo "$(<"$JAVA_HOME/release")"; } | sort | cksum)
    { echo "${sum%% *} $since $JAVA_HOME" >"$note.$BASHPID" && mv "$note.$BASHPID" "$note"; } 2>/dev/null || true
  fi
  echo "${sum%% *}${PERMACODE_AOT:+-$PERMACODE_AOT}"
)

build_once() (
  checkout=$1 lib=$2
  mkdir -p "${lib%/*}"
  exec 8>"${lib%/*}/lock"
  if ! flock --nonblock 8; then
    echo "permacode: waiting for another command to finish the build."
    flock 8
  fi
  if [[ -f $lib/ready ]]; then
    exit
  fi
  for old in "${lib%/*}"/*/; do
    if [[ -f $old/ready ]]; then
      flock --nonblock "$old/ready" rm -rf "$old" || true
    else
      rm -rf "$old"
    fi
  done

  echo "permacode: building. This happens on first use and when the sources change."
  cd "$checkout" || exit
  if ! ./mvnw -B -q -T 1C -pl cli -am -Dquick -Dmaven.test.skip "-Dlauncher.lib=$lib" package 8>&-; then
    echo "permacode: the build failed. Maven's report is above."
    exit 1
  fi
  if [[ $(fingerprint .) != "${lib##*/}" ]]; then
    echo "permacode: the sources changed during the build."
    exit
  fi
  if [[ ${PERMACODE_AOT:-} != off ]]; then
    train "$checkout/bin/permacode" "$lib" "$lib" 8>&- || echo "permacode: carrying on, with slower starts."
  fi
  touch "$lib/ready"
)

# An archive's caches fit only one build of the JDK and one copy of the jars in $1. This names both.
caches_name() {
  local runtime=unknown
  if [[ $(<"$JAVA_HOME/release") =~ JAVA_RUNTIME_VERSION=\"([^\"/]+) ]]; then
    runtime=${BASH_REMATCH[1]}
  fi
  echo "aot-$runtime-$HOSTTYPE-$(stat --format %s "$JAVA_HOME/lib/modules")-$(stat --format %Y "$1/permacode-cli.jar")"
}

# Sets caches to the folder of caches for PERMACODE_LIB. Those of a user who may not write to an
# archive come before the archive's own. With the argument "writable", it is where new ones go.
# $2, if given, is how the names of the caches wanted start.
# shellcheck disable=SC2034 # The caller reads it.
find_caches() {
  local name own
  caches=$PERMACODE_LIB
  if [[ ! -f $PERMACODE_LIB/ready ]]; then
    name=$(caches_name "$PERMACODE_LIB")
    own=${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/permacode/$name
    caches=$PERMACODE_LIB/$name
    if [[ -f $own/${2:-}client.aot || (${1:-} == writable && ! -w $PERMACODE_LIB) ]]; then
      caches=$own
    fi
  fi
}

# The end of a class path with the jars in $1/s3. A cache needs them in the order it was made with.
s3_libraries() {
  printf ':%s' "$1"/s3/*.jar
}

# The same for commands that name a table, whose files may be in S3.
table_libraries() {
  s3_libraries "$1"
  printf ':%s' "$1"/tables/*.jar
}

# Has launcher $1 hand a command to a worker of the jars in $2, and puts that front's cache in $3.
# $4 is a scratch folder. Where no worker can run there is no cache, and no need for one.
train_front() (
  # Nobody calls that address. It only names the worker's socket.
  launch=(env "PERMACODE_LIB=$2" "PERMACODE_CLUSTER=training-$BASHPID.invalid:1" PERMACODE_LOCAL= "$1")
  "${launch[@]}" worker &>"$4/worker.log" &
  trap 'kill $! 2>/dev/null && wait' EXIT
  while kill -0 $! 2>/dev/null && ! grep -qs Ready "$4/worker.log"; do
    sleep 0.1
  done
  PERMACODE_RECORD_TO=$4 "${launch[@]}" count - </dev/null &>"$4/front.log" || true
  [[ ! -f $4/front.aot ]] || { mv "$4/front.aot" "$3/front.new" && mv "$3/front.new" "$3/front.aot"; }
)

# Records a short run of the jars in $2 on a real cluster, and makes a cache for each role in $3.
# The caches' names start with $4. If that has "tls-", the cluster uses TLS. If it has "s3-", the
# commands use S3 too, and only theirs is made.
train() (
  permacode=$1 lib=$2 into=$3 prefix=${4:-}
  mkdir -p "$into"
  scratch=$(mktemp -d)
  trap 'rm -rf "$scratch"' EXIT
  echo "permacode: preparing for quick starts." >&2
  credential=
  roles=(client node small-node) bucket='' libraries=''
  if [[ $prefix == *s3-* ]]; then
    roles=(client) bucket=s3://training libraries=$(s3_libraries "$lib")
  fi
  if [[ $prefix == *tls-* ]]; then
    PERMACODE_LIB=$lib "$permacode" credential init --dir "$scratch/credentials" >/dev/null
    credential=$scratch/credentials/admin.pem
  fi
  if ! PERMACODE_LIB=$lib PERMACODE_RECORD_TO=$scratch PERMACODE_JAVA_OPTS='' PERMACODE_CREDENTIAL=$credential \
    XDG_STATE_HOME=$scratch timeout --foreground 300 "$permacode" training-run $bucket &>"$scratch/log"; then
    echo "permacode: the training run failed, ending with:" >&2
    tail -n 20 "$scratch/log" >&2
    exit 1
  fi
  for role in "${roles[@]}"; do
    # Of the voters' recordings the leader's is the largest, and covers the others.
    recording=$(find "$scratch" -maxdepth 1 -name "$role.*.recording" -printf '%s %p\n' | sort -n | tail -1)
    # Adapters are machine code, and an archive's caches go to machines with other processors.
    "$JAVA_HOME/bin/java" "${COMMON_FLAGS[@]}" -XX:-AOTAdapterCaching \
      -XX:AOTMode=create "-XX:AOTConfiguration=${recording#* }" \
      "-XX:AOTCache=$into/$prefix$role.new" -cp "$lib/permacode-cli.jar$libraries" &>"$scratch/$role.log" &&
      mv "$into/$prefix$role.new" "$into/$prefix$role.aot" &
  done
  if [[ $prefix != *s3-* ]]; then
    train_front "$permacode" "$lib" "$into" "$scratch" &
  fi
  wait
  for role in "${roles[@]}"; do
    if [[ ! -f $into/$prefix$role.aot ]]; then
      echo "permacode: the $role cache could not be made: $(tail -1 "$scratch/$role.log")" >&2
      exit 1
    fi
  done
)
