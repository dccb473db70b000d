package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.CallHandlers;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.LeaseKeeper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shard 0's side of a {@link ShardOpening}. Fronts bring a Logon only to the shards that are open, so a shard may open only
 * if there has been none since it was briefed.
 */
public final class ShardBriefings {
    private final LeaderTerm term;

    /** By shard. */
    private final Map<Integer, List<SessionEpoch>> told = new HashMap<>();

    public ShardBriefings(LeaderTerm term) {
        this.term = term;
    }

    public void addTo(CallHandlers handlers, LeaseKeeper leases) {
        handlers.on(Call.BriefShard.class, (caller, call) -> brief(caller, call.shard(), leases));
    }

    private void brief(Caller caller, int shard, LeaseKeeper leases) {
        List<SessionEpoch> logons = logons();
        told.put(shard, logons);
        term.tellWhenCommitted(caller, new Notice.Briefing(caller.id(), leases.withAges(), logons));
    }

    /** Throws a {@link Refusal} unless the shard has been told of every Logon. It then asks again. */
    void requireCurrent(int shard) {
        if (!logons().equals(told.get(shard))) {
            throw new Refusal(Refusal.Kind.CONFLICT, "shard " + shard + " has yet to hear of the latest FIX Logons");
        }
    }

    private List<SessionEpoch> logons() {
        return term.leader.ahead().epochs().logons();
    }
}
