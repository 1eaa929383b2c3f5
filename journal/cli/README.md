# Journal: cli

Generated by `scripts/index-journal`.

## Decisions

| entry | date | status |
|---|---|---|
| [Importing images as people download them](decisions/image-import.md) | 2027-01-08 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [Commands that grew faster than their work](measurements/command-timing.md) | 2027-01-08 | recorded |
| [Rewinding at scale, command timing, and the deployment page](measurements/rewind-and-deployment.md) | 2027-01-08 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [Two raw files that an import cannot recognize](bugs/import-undecidable-raw-files.md) | 2027-01-09 | limit |
| [`operation cancel` reports an abort for any unknown id](bugs/cancelling-an-unknown-operation.md) | 2027-01-10 | fixed |
| [An export changed its file's owner, and a comma split a label](bugs/export-and-labels-misread-input.md) | 2027-01-10 | fixed |
| [An export at a very low limit failed after a purge of its disk](bugs/export-forgets-rate-limit.md) | 2027-01-09 | fixed |
| [Overlapping exports published an incomplete file](bugs/export-partial-file-collision.md) | 2027-01-09 | fixed |
| [`group timeline` suggested a time after the burst](bugs/group-restore-time-follows-burst.md) | 2027-01-10 | fixed |
| [The steps to grow a disk failed on an idle VM](bugs/grow-steps-fail-on-idle-vm.md) | 2027-01-09 | fixed |
| [The advice for a backing file of unstated format failed for QED and qcow](bugs/import-advice-for-qed-overlays.md) | 2027-01-09 | fixed |
| [An import missed mapped writes on FUSE and on some overlays](bugs/import-misses-mapped-writes-on-overlays.md) | 2027-01-09 | fixed |
| [A file that was written through a shared mapping was imported torn](bugs/import-misses-mapped-writes.md) | 2027-01-09 | fixed |
| [The first segment of a DMG was imported alone](bugs/import-of-a-dmg-segment.md) | 2027-01-09 | fixed |
| [A fixed VHD was imported as the VHD that its disk starts with](bugs/import-of-a-nested-vhd.md) | 2027-01-09 | fixed |
| [A truncated backing file behind a URL was imported](bugs/import-of-a-truncated-file-on-a-server.md) | 2027-01-09 | fixed |
| [A block device that was being written was imported torn](bugs/import-of-a-written-device.md) | 2027-01-09 | fixed |
| [An ESXi snapshot that ended before a grain table was imported](bugs/import-of-an-extent-without-grain-tables.md) | 2027-01-09 | fixed |
| [`image import` refused intact files](bugs/import-refuses-intact-files.md) | 2027-01-10 | fixed |
| [A backing file with an unusual name escaped an import's validation](bugs/import-skips-validation-of-references.md) | 2027-01-09 | fixed |
| [An import through a symbolic link took another image's data file](bugs/import-takes-data-file-beside-a-link.md) | 2027-01-09 | fixed |
| [An import took a qcow2's data file from the working directory](bugs/import-takes-other-data-file.md) | 2027-01-09 | fixed |
| [An import through a symbolic link resolves references beside the link](bugs/import-through-links.md) | 2027-01-10 | fixed |
| [`image import` published wrong bytes for eight kinds of input](bugs/import-wrong-bytes.md) | 2027-01-09 | fixed |
| [An import published the text of a zip's symbolic link](bugs/import-zip-symbolic-link.md) | 2027-01-09 | fixed |
| [An export of a disk with a low bandwidth limit never completed](bugs/limited-export-times-out.md) | 2027-01-09 | fixed |
| [`cluster status` with a monitor credential reported an outage](bugs/monitor-credential-reports-outage.md) | 2027-01-10 | fixed |
| [Repeating the recovery page booted the former candidate](bugs/recovery-page-boots-former-candidate.md) | 2027-01-10 | fixed |
| [The recovery page's `e2fsck` failed on a partition](bugs/recovery-page-cannot-replay-journal.md) | 2027-01-10 | fixed |
| [The recovery page rewound a second disk too far](bugs/recovery-page-rewinds-data-disk-too-far.md) | 2027-01-10 | fixed |
| [The recovery page chose the state before a harmless burst](bugs/recovery-page-takes-harmless-burst.md) | 2027-01-10 | fixed |
| [`restore-many -` reopened standard input](bugs/restore-list-reopens-stdin.md) | 2027-01-10 | fixed |
| [Without etcd, the status printed `0 B in 0 disks`](bugs/status-prints-zeros-without-etcd.md) | 2027-01-10 | fixed |
| [`disk timeline` failed for an ambiguous time that nobody had given](bugs/timeline-fails-near-ambiguous-time.md) | 2027-01-09 | fixed |
| [The timeline listed sectors of prose as a burst](bugs/timeline-lists-text-sectors.md) | 2027-01-09 | fixed |
| [`disk timeline` missed a burst beside compressible writes](bugs/timeline-misses-mixed-burst.md) | 2027-01-09 | fixed |
| [`disk timeline` missed short bursts in long ranges](bugs/timeline-misses-short-bursts.md) | 2027-01-09 | fixed |
| [The timeline omitted a burst of unaligned writes](bugs/timeline-misses-unaligned-burst.md) | 2027-01-09 | fixed |
| [On a history of days, the timeline omitted the attack's first burst](bugs/timeline-omits-first-burst.md) | 2027-01-10 | fixed |
| [`disk timeline` listed bursts from outside its range](bugs/timeline-outside-range.md) | 2027-01-09 | fixed |
| [The timeline omitted small bursts that straddled two buckets](bugs/timeline-splits-small-burst.md) | 2027-01-10 | fixed |
| [Exports and imports never completed on a slow link](bugs/transfer-on-slow-link.md) | 2027-01-09 | fixed |
| [A command aborted if standard error was full or closed](bugs/unwritable-standard-error.md) | 2027-01-09 | fixed |
| [`cluster up` waits for an empty etcd (KI-78)](bugs/up-on-an-empty-etcd.md) | 2027-01-10 | fixed |
| [`disk info` printed the URI of another disk](bugs/uri-of-deleted-disk.md) | 2027-01-09 | fixed |
