# Sourced by the scripts that run tests.

target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
logs=$target/test-logs

# How many cores the tests may fill. Each needs up to 2 GiB.
cores=$(awk -v cores="$(nproc)" '/^MemTotal:/ {
    fit = int($2 / 2097152 + 0.5)
    print (fit < 1 ? 1 : fit < cores ? fit : cores)
}' /proc/meminfo)

# side_by_side LIMIT GROUP JOB... runs the function GROUP_JOB for each job, LIMIT at a time, and fails
# if any does. It prints each job's output in one piece, that of failed jobs last, and then their times.
# Do not call it in a condition, where Bash would let a job go on past a failed command.
side_by_side() {
    local limit=$1 group=$2 job running=() failed=()
    shift 2
    mkdir -p "$logs"
    for job; do
        while [ "$(jobs -pr | wc -l)" -ge "$limit" ]; do sleep 0.2; done
        run_job "$group" "$job" $# &
        running+=($!)
    done
    for job; do
        wait "${running[0]}" || failed+=("$job")
        running=("${running[@]:1}")
    done
    [ $# = 1 ] || for job in "${failed[@]}"; do
        echo "==== $group $job: FAILED"
        cat "$logs/$group-$job.log"
    done
    print_results "$group" "$@"
    [ ${#failed[@]} = 0 ]
}

print_results() {
    local job
    echo
    for job in "${@:2}"; do cat "$logs/$1-$job.result"; done
}

run_job() {
    local name="$1 $2" files=$logs/$1-$2 job_count=$3 began=$SECONDS status
    # Bash starts background jobs with Ctrl-C ignored.
    trap 'exit 130' INT
    printf '%-28s did not finish\n' "$name" >"$files.result"
    set +e
    # A job that runs alone is shown as it goes.
    (set -e && "${1}_${2//-/_}") 2>&1 | if [ "$job_count" = 1 ]; then tee "$files.log"; else cat >"$files.log"; fi
    status=$?
    if [ $status = 0 ]; then
        printf '%-28s passed %5d s\n' "$name" $((SECONDS - began)) >"$files.result"
        [ "$job_count" = 1 ] || flock "$logs/$1.lock" cat <(echo "==== $name: passed") "$files.log"
    else
        printf '%-28s FAILED %5d s   %s\n' "$name" $((SECONDS - began)) "$files.log" | tee "$files.result"
    fi
    return $status
}
