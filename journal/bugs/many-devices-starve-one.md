# Many devices, or a slow link, starved a device

**Found by** a model that tested devices on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Of 20 devices, the lowest numbers never paid | After 5 s, all requests had the maximum `pause_ms`. A device saw a request only after it had preempted the requester. | `pause_ms` keeps growing, and is the lowest round. A preempted first phase causes a pause too. | `each_of_12_busy_devices_pays_within_30_slots` |
| Ten busy devices starved a slow one | The eight latest requests stayed, including expired ones. | The eight longest active ones stay. | `report_keeps_the_longest_active_request_of_many_devices` |
| A payroll at 256 kbit/s lost every slot | Its upload outlasted a pause. | After losing a ballot of over 10 s, a device halves its transfers, down to 256 payments, until its queue is empty. | `payroll_shrinks_its_transfer_until_the_upload_fits_a_pause` |
| After another device's payroll, `pay` on a slow link made no progress | A lookup of 32 certificates was committed as a whole. | The first lookup of an opening requests one, and later ones about 4,096 outputs. | `lookup_requests_one_certificate_at_first_and_after_a_large_one` |
| `payroll --allow-repeat` needed the indexer | It synchronizes before it queues its rows. | A confirmed, unpaid key counts while the queue is empty. | `confirmed_payroll_of_a_device_does_not_need_an_indexer` |

We rejected a request for each of 256 devices: one proposal could then cost a gateway 10,000 signature checks.

**Cost.** One more round trip per opening for a device that is two or more transfers behind. Contending devices still make about one transfer per second.
An idle device with a confirmed, unpaid key does not wait for an indexer that is down, and then needs a restore.
