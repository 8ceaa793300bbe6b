# shellcheck shell=bash
# Sourced by the scripts. Exports JAVA_HOME for a JDK 25, or exits with installation instructions.

find_jdk() {
  local candidate line
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    "$(readlink -f "$(command -v java)" 2>/dev/null | sed 's|/bin/java$||')"; do
    [[ -x $candidate/bin/java && -r $candidate/release ]] || continue
    while read -r line; do
      if [[ $line == 'JAVA_VERSION="25'[.\"]* ]]; then
        export JAVA_HOME=$candidate
        return
      fi
    done <"$candidate/release"
  done
  echo "cirrane: no JDK 25 found in JAVA_HOME, on PATH or in the usual directories." >&2
  echo "Install one (apt install openjdk-25-jdk, or https://adoptium.net) and set JAVA_HOME." >&2
  exit 3
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "cirrane: building needs Maven 3.8 or later (apt install maven)." >&2
  exit 3
}
