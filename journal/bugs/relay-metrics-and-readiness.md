# A relay reported a lost quorum, or stayed unready, in a healthy network

**Found by** a model that tested the operator's tools, and the last by one that fixed the gateway.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A relay that started while its validator was down exported a `quorum_margin` of -3 | It used no link before its validator had signed a delegation | It asks for statuses, which are public, without one | `relay_that_starts_while_its_validator_is_down_counts_the_other_validators` |
| The margin was negative during a slow download | A status lasts 11 s, and the next waited behind chunks | A status stays valid while a response from that peer arrives | `download_uses_most_of_a_slow_link_and_its_sources_count_as_active` |
| A current relay was unready until the next checkpoint, with one peer down | Another peer had installed a checkpoint that its validator lacked, and a download needed more than f such peers | One suffices if fewer than q − 1 peers were followed in the last 15 s | `checkpoint_that_one_peer_has_installed_is_downloaded_once_that_peer_is_required` |
| The exit waited for a blocked name lookup | Dropping a Tokio runtime waits for its blocking tasks | `shutdown_background`, after the cursors are saved | `exit_does_not_wait_for_a_blocking_task_such_as_a_name_lookup` |

The third was more than a wrong report: the relay could not have fetched a record that only that peer had.

## Cost

A validator that stops voting counts as active for as long as it sends large responses, plus 3 s. While too few peers are followed, a liar can cause one
download of each checkpoint that the validator has missed.
