# B2315. The units do not wait for a right clock

**Found by** a review of the design, by a model.

**How it showed.** The units wait for `time-sync.target`, which does not wait for a right clock unless a service for that is enabled. A validator believes its clock after a boot. It was found by reading systemd-time-wait-sync(8).

**Cause.** The package enables no such service.

**Open.** The runbook names the step, which is no mend.
