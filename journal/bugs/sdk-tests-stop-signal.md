# A test of a hidden lock failed on a loaded machine

The model that was fixing the SDKs saw the TypeScript test "hidden lock causes no conflicting signature" time out. At the lowest
priority on a loaded machine, it failed in 9 of 116 runs, and later in none of 100.

## Cause

The fixture stops a gateway and then resumes the validators, so that a transfer is locked but not completed. `kill` returns
before the process has stopped, and its other threads can still complete the transfer. Leaving the gateway running gave the same
symptom. We did not capture the state of a spontaneous failure, so this cause is inferred.

## Fix

Both SDKs' fixtures wait until `/proc` shows the process as stopped. No assertion or timeout has changed. 71 of 71 runs then passed.
