# Sourced by scripts that need a gateway on four local validators. It moves to a temporary directory.
# MORROW_BINARY and BASE_PORT choose the binary and 13 ports.

MORROW_BINARY=$(realpath -e "${MORROW_BINARY:-target/release/morrow}")
base_port=${BASE_PORT:-7000}
export MORROW_BINARY GATEWAY_URL=http://127.0.0.1:$((base_port + 12))
repository=$PWD
work_directory=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: start_process EXPECTED_OUTPUT COMMAND [FLAG...]
start_process() {
    : >"$2.log"
    ${CORES:+taskset -c "$CORES"} "$MORROW_BINARY" "${@:2}" --directory network >"$2.log" 2>&1 &
    local deadline=$((SECONDS + 120))
    until grep -q "$1" "$2.log"; do
        if ! kill -0 $! || ((SECONDS > deadline)); then
            cat "$2.log" >&2
            return 1
        fi
        sleep 0.1
    done
}

start_network() { start_process 'is ready' devnet --base-port "$base_port" "$@"; }

start_gateway() {
    (umask 077 && od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >token)
    "$MORROW_BINARY" keygen --output bank.key ${KEYGEN_FLAG:+"$KEYGEN_FLAG"} >/dev/null
    resume_gateway "$@"
}

resume_gateway() {
    start_process 'is listening' gateway --key bank.key --token-file token \
        --listen "${GATEWAY_URL#http://}" "$@"
}
