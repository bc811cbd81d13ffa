# shellcheck shell=bash
# Runs named steps, and records their output and results. `scripts/test` and `.ci/run` source this file.
# A step NAME is a function check_NAME, and writes $log_directory/NAME.log.

# Starts an empty list of results in the directory $1.
start_steps() {
    log_directory=$1
    mkdir -p "$log_directory"
    : >"$log_directory/results"
}

# Runs the steps one after another, and prints the log of each when it ends.
run_steps() {
    local step start result
    for step in "$@"; do
        start=$SECONDS result=passed
        # Unlike a function that is called in a condition, a background job obeys `set -e`.
        "check_$step" >"$log_directory/$step.log" 2>&1 &
        wait $! || result=FAILED
        {
            flock 9
            echo "==== $step"
            grep -v -E '^ *(Checking|Compiling|Documenting|Download(ed|ing)) ' "$log_directory/$step.log" || true
            printf '%-14s %s in %d s\n' "$step" "$result" $((SECONDS - start)) | tee -a "$log_directory/results"
        } 9>"$log_directory/output.lock"
    done
}

has_failed_step() {
    grep -q FAILED "$log_directory/results"
}

# Prints the end of each failed step's log and the results, and fails if a step has failed.
finish_steps() {
    local step result
    while read -r step result _; do
        if [[ $result == FAILED ]]; then
            echo "==== End of $step"
            tail -n 40 "$log_directory/$step.log"
        fi
    done <"$log_directory/results"
    echo "==== Summary"
    cat "$log_directory/results"
    ! has_failed_step
}
