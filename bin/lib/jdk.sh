# shellcheck shell=bash
# Finds a JDK of release 25 or later.

is_recent_jdk() {
  [[ -x $1/bin/java && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}

# Sets and exports JAVA_HOME, or says how to get a JDK and fails. Any homes given come first.
# shellcheck disable=SC2120
find_jdk() {
  local home on_path
  for home in "$@" "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.cache/permacode/jdk/lib/jvm; do
    if is_recent_jdk "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  if on_path=$(command -v java) && home=$(readlink -f "$on_path") && is_recent_jdk "${home%/bin/java}"; then
    export JAVA_HOME=${home%/bin/java}
    return
  fi
  cat >&2 <<'END'
permacode: Java 25 or later is needed, and none was found. Set JAVA_HOME to one, or install it
beside any older Java with one of these. It is then found by itself.
  sudo apt install openjdk-25-jdk-headless
  sudo dnf install java-25-openjdk-devel
  conda create -p ~/.cache/permacode/jdk -c conda-forge openjdk=25
Or unpack Temurin 25, from https://adoptium.net, in ~/.jdks.
END
  return 1
}
