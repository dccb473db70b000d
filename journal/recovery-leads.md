# Leads about recovery, and what became of them

Model-run testers read these in the code, or saw them once.

| Lead | Outcome |
|---|---|
| A restore does not wait for a venue that the leader's file lacks | Mended: [the desk's venues count too](waiting-for-every-venue.md). Its test found [two more cases](bugs/venues-of-a-router-with-no-desk.md), which are mended too. |
| `vouch 1 --without 1` accepts a loss, and a vouch never lapses | [Mended](bugs/a15-vouch-and-an-empty-peer.md). |
| A replica that diverged keeps its archive | [Mended](bugs/diverged-replica-keeps-its-archive.md). |
| After a loss, a submit that was first sent later gets 504 past its `enterBy`, not 410 | [Mended](bugs/a20-late-submit-after-a-loss.md). |
| Seed 7100386 at `eff1d8c8`: a disk from before a restore diverged, and never became ready | The check was wrong. That router was added after the backups, so the restored cluster refused it as unknown, and it served nothing. The simulator now requires only that of such a router. |
| Seed 10000162 at `d0269144`: the same | The check was wrong again. The backups were taken after three spares had started and before they were added. The other two spares' files listed the router, so it counted as known, but they had no identity and linked with nobody. Only routers with an identity now count. |
| Seed 10012329 at `b1b62a35`: the same | There the two empty spares learned the identity from the returning router. The restored cluster refused all three, and that router was not ready. Only routers that had an identity before it returned now count. |
| Seed 10010724 at `546a3aed`: `late-final` for 12 orders | An erased old machine took its number back while its replacement was down, and then left. The other replicas had restarted, so two shards waited the documented 10 s until the replacement had its number again. The simulator's record counted a displaced router as a voter, so the audit had no excuse for that. [The record was corrected](changed-checks.md#seed-10010724-the-record-of-faults-is-wrong). |
| One seed in a hundred of `slow-venues.yaml` traded nothing | The first start rightly waited for a venue whose answers lag by 3 s, and the simulator spent its 10 s of traffic meanwhile. It now starts the traffic once the desk has opened, and fails a seed in which it does not. |
| A snapshot and log of over 1 GiB cannot be fetched | [Mended](bugs/copy-over-a-gibibyte.md). |
| After a waiver, a child's id may be used again at another venue | By reading, it cannot: [numbers start from the time](bugs/a7-first-folders-reuse-ids.md) in every term, whatever the venues have listed. `VenueAwayAtStartTest` checks that after a waiver. |
| With a shared `names` entry, a vouch may reach the wrong router | The command line names its router in `Crossvenue-Router`, and any other answers 421. |
| A read error on a segment is retried for ever | [Mended](bugs/unreadable-log-file.md). |
| A retired router's certificate still makes it a peer | True, and left. No certificate is tied to a router's number, so refusing the retired number would stop nobody who holds its key. That needs revocation, which is a new feature. The manual says how to replace the authority. |
| MicroRaft's exceptions are only logged | [Mended](bugs/microraft-swallows-failures.md). |
| Flipped bytes in a large archive | They are never served or copied. They went unseen, which is [mended](bugs/unseen-damage-in-an-archive.md). |
| After an accepted gap, the routers keep different orders | [Mended](bugs/archives-differ-after-a-gap.md), but for a replica that is very slow. |
| A crash during `init` | [Mended](bugs/crash-during-init.md). |
| After lost archives, a submit that was due before the vouch gets 504 for good | [Mended](bugs/504-for-good-after-lost-archives.md). |
