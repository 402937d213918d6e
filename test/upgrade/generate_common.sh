# shellcheck shell=bash
# Sourced by the generate scripts, with the archive's name in $archive_name and the old binary in $1.
# It enters a temporary directory, which it deletes on exit.
set -euo pipefail

proofrelay=$(realpath "${1:?usage: $0 OLD_PROOFRELAY}")
archive=$(realpath "$(dirname "$0")")/testdata/${archive_name:?}
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'jobs -p | xargs --no-run-if-empty kill; "$proofrelay" devnet down >/dev/null; rm -rf "$work_directory"' EXIT
export PROOFRELAY_NETWORK=devnet/network.toml

# submit_payment NAME STATE ARGUMENT... stores the signed bytes as NAME.tx and the last status as NAME.json.
submit_payment() {
  "$proofrelay" "${@:3}" --memo "$1" --key devnet/keys/alice.key --sign-only "$1.tx" >/dev/null
  "$proofrelay" submit "$1.tx" --wait="$2" --json >"$1.json"
}

# approve_proposal LEDGER NAME writes three approvals of NAME.toml.
approve_proposal() {
  for index in 0 1 2; do
    "$proofrelay" governance approve "$2.toml" --key "devnet/$1/validator/$index/validator.key" --output "$2-$index.approval" >/dev/null
  done
}

# kill_processes DIRECTORY... sends SIGKILL, so that nothing is flushed or closed.
kill_processes() {
  for directory in "$@"; do flock --nonblock "$directory/process.pid" true || kill -KILL "$(cat "$directory/process.pid")"; done
  for directory in "$@"; do flock "$directory/process.pid" true; done
}

write_retention() {
  sed -i "s/^history_retention.*/history_retention = '$1'/" devnet/*/validator/*/validator.toml
}

restart_with_retention() {
  "$proofrelay" devnet down >/dev/null
  write_retention "$1"
  "$proofrelay" devnet up >/dev/null
}

write_archive() {
  find devnet -name 'process.*' -delete
  tar --create --sort=name --owner=0 --group=0 --numeric-owner . | gzip -9 --no-name >"$archive"
}
