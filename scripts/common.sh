# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Debian's interpreter, which sees the python3-* packages. Another one may come first on PATH.
export CIDREL_PYTHON=/usr/bin/python3

# Installs the missing packages of the given groups of scripts/packages.txt.
install_packages() {
  local group name missing=() as_root=()
  while read -r group name; do
    [[ -n $name && " $* " == *" $group "* ]] || continue
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$name" 2>/dev/null) == installed* ]] ||
      missing+=("$name")
  done <scripts/packages.txt
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  if ((EUID != 0)); then
    command -v sudo >/dev/null || {
      echo "error: sudo is missing; as root, run: apt-get install ${missing[*]}" >&2
      return 1
    }
    as_root=(sudo)
  fi
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq -y --no-install-recommends "${missing[@]}"
  # Debian starts the server that it installs, but the tests run their own.
  if [[ " ${missing[*]} " == *" prometheus "* && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now prometheus
  fi
}

get_available_memory_kib() { awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo; }

# Prints the number of parallel jobs: $CIDREL_JOBS, or the cores, with 1.5 GiB of memory for each.
get_job_count() {
  local memory_kib job_count
  memory_kib=$(get_available_memory_kib)
  job_count=$((memory_kib / 1500000 > 1 ? memory_kib / 1500000 : 1))
  echo "${CIDREL_JOBS:-$((job_count < $(nproc) ? job_count : $(nproc)))}"
}

# Usage: build_preset PRESET BUILD_TESTS [TARGET...]
# A directory in which the tests have been configured once keeps them.
build_preset() {
  local preset=$1 build_tests=$2
  shift 2
  if [[ $build_tests == ON || ! -f build/$preset/build.ninja ]]; then
    cmake --preset "$preset" --log-level=WARNING -DCIDREL_BUILD_TESTS="$build_tests"
  fi
  ninja -C "build/$preset" -j "$(get_job_count)" -k 0 "$@" && return
  grep -q '^CIDREL_UNITY_BUILD:BOOL=ON' "build/$preset/CMakeCache.txt" || return 1
  echo "warning: the unity build of $preset failed; compiling each source separately" >&2
  cmake -B "build/$preset" --log-level=WARNING -DCIDREL_UNITY_BUILD=OFF
  ninja -C "build/$preset" -j "$(get_job_count)" "$@"
}
