# After a start with no witness, the desk waits for every venue

This reverses part of [venue-away-at-start.md](venue-away-at-start.md), which let a power cut wait only seconds for an absent venue, and told it from a restore by a seal.

## The problem
Three ways led round the seal to an order that traded twice: [a snapshot](bugs/a4-snapshot-passes-for-a-power-cut.md), [the first folders](bugs/a7-first-folders-reuse-ids.md) and
[a kill switch](bugs/a3-kill-switch-ends-the-wait.md). The first cannot be closed, since a snapshot is bit for bit a disk that lost power.

## The rule
A shard reopens when each venue has listed or been waived, here and on every other shard. The venues are those of the desk as well as of the leader's file, which may lack one.
A venue that cannot list proves nothing, so it needs a waiver too. It used to pass with an alert.

## What it costs
- After a power cut of a majority, or at the first start, one absent venue stops the whole desk until an operator runs `admin waive`. The refusal and `/v1/ready` say so.
- So does a shard that has no leader, until it has one.

`Restart.copied` stays in the stored state, always false from now on, so that old logs replay to the same hash.
