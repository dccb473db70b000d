package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeSchedule;
import java.util.List;
import java.util.Objects;

/** Something that an operator does to the desk. It is stored, so components are only ever added, at the end. */
public sealed interface DeskChange {
    /** A list of like rows, which may be too long for one message, or for history to keep. */
    interface OfRows<T> {
        List<T> rows();

        DeskChange with(List<T> others);

        /** What {@link Abridged} calls the rows. */
        String what();
    }

    /** Adds these, or replaces those of the same names. */
    record PutVenues(List<VenueTerms> venues) implements DeskChange {}

    /** Adds these, or replaces those of the same names. */
    record PutContracts(List<Contract> contracts) implements DeskChange, OfRows<Contract> {
        @Override
        public List<Contract> rows() {
            return contracts;
        }

        @Override
        public DeskChange with(List<Contract> others) {
            return new PutContracts(others);
        }

        @Override
        public String what() {
            return Abridged.CONTRACTS;
        }
    }

    /** Gives or corrects results. */
    record Resolve(List<Payout> rows) implements DeskChange, OfRows<Payout> {
        @Override
        public DeskChange with(List<Payout> others) {
            return new Resolve(others);
        }

        @Override
        public String what() {
            return "results";
        }
    }

    /** Gives a result to a contract that has retired, while its name is taken. */
    record CorrectResult(Payout payout) implements DeskChange {}

    /** Takes back operators' results for the contract, and those reported by venues that no longer list it. */
    record WithdrawResults(String contract) implements DeskChange {}

    /** Takes these contracts out of the desk, with their results and kill switches, and keeps their names taken. */
    record Retire(List<Retired> rows) implements DeskChange, OfRows<Retired> {
        @Override
        public DeskChange with(List<Retired> others) {
            return new Retire(others);
        }

        @Override
        public String what() {
            return "retirements";
        }
    }

    /** Frees the names of these retired contracts, and drops their adjustments. */
    record FreeNames(List<String> rows) implements DeskChange, OfRows<String> {
        @Override
        public DeskChange with(List<String> others) {
            return new FreeNames(others);
        }

        @Override
        public String what() {
            return "freed names";
        }
    }

    /** Books those whose ids are new. */
    record Adjust(List<Adjustment> rows) implements DeskChange, OfRows<Adjustment> {
        @Override
        public DeskChange with(List<Adjustment> others) {
            return new Adjust(others);
        }

        @Override
        public String what() {
            return "adjustments";
        }
    }

    /** Adds these, or replaces those of the same names. One given with no keys keeps those that it has. */
    record PutTraders(List<Trader> traders) implements DeskChange, OfRows<Trader> {
        @Override
        public List<Trader> rows() {
            return traders;
        }

        @Override
        public DeskChange with(List<Trader> others) {
            return new PutTraders(others);
        }

        @Override
        public String what() {
            return Abridged.TRADERS;
        }
    }

    /** Gives a trader another key. */
    record AddKey(String trader, String keyHash) implements DeskChange {}

    /** Revokes one of a trader's keys, or all of them if the hash is empty. */
    record RevokeKey(String trader, String keyHash) implements DeskChange {}

    /** Keys that nobody holds, and that nobody may be given again. Only routers write it. */
    record PutRevokedKeys(List<String> keyHashes) implements DeskChange, OfRows<String> {
        @Override
        public List<String> rows() {
            return keyHashes;
        }

        @Override
        public DeskChange with(List<String> others) {
            return new PutRevokedKeys(others);
        }

        @Override
        public String what() {
            return "revoked keys";
        }
    }

    /** Sets a trader's limits, or the desk's if the name is empty. */
    record SetLimits(String trader, Limits limits) implements DeskChange {}

    /** Only routers write it. It does nothing if a breach is in force, or if one has been lifted since this count began. */
    record BreachLossLimit(String trader, LossCount count) implements DeskChange {
        public boolean isNewsTo(Desk desk) {
            Trader known = desk.trader(trader);
            return known != null && known.canBreach(count);
        }
    }

    /** The breaches that one check has found. */
    record BreachLossLimits(List<BreachLossLimit> rows) implements DeskChange, OfRows<BreachLossLimit> {
        @Override
        public DeskChange with(List<BreachLossLimit> others) {
            return new BreachLossLimits(others);
        }

        @Override
        public String what() {
            return "breaches of the limit on daily loss";
        }
    }

    /** Only in logs of release 0.7.0, which kept in the desk where traders' daily losses count from. */
    record CountLosses(List<LossCount.Step> rows) implements DeskChange, OfRows<LossCount.Step> {
        @Override
        public DeskChange with(List<LossCount.Step> others) {
            return new CountLosses(others);
        }

        @Override
        public String what() {
            return "counts of daily loss";
        }
    }

    /** Like {@link AnnounceFee}, but drops every other announced schedule. Only logs of the first release hold it. */
    record SetFee(String venue, FeeSchedule fee, long fromMicros) implements DeskChange {}

    /**
     * Sets parts of a venue's schedule from a time, or corrects the one in force if that time has passed. Changes announced
     * for other times stay. Resting children that it could push past their limits are pulled at once.
     */
    record AnnounceFee(String venue, FeeParts fee, long fromMicros) implements DeskChange {
        public AnnounceFee(String venue, FeeSchedule fee, long fromMicros) {
            this(venue, FeeParts.all(fee), fromMicros);
        }
    }

    /** Drops the schedule announced for this time, which must not have come. */
    record WithdrawFee(String venue, long fromMicros) implements DeskChange {}

    /** Turning a venue's switch off also lifts its quarantine, and turning a trader's off lifts its breach of the loss limit. */
    record SetKill(Kill kill, boolean on) implements DeskChange {}

    /** Goes {@link Together} with what is left of a {@link DeskStop}, which cannot be refused any more. */
    record Late(long askedAtMicros) implements DeskChange {}

    /** A switch that was lifted before shard 0 had heard of it. It still cancels the orders that were entered until then. */
    record MissedKill(Kill kill, long liftedAtMicros) implements DeskChange {}

    /** Goes {@link Together} with a change that was worked out from this revision, and refuses it if another came first. */
    record IfStillAt(int revision, long hash) implements DeskChange {
        public IfStillAt(DeskVersion version) {
            this(version.revision(), version.hash());
        }

        public static DeskChange guarding(DeskVersion version, DeskChange change) {
            return new Together(List.of(new IfStillAt(version), change));
        }

        /** Compares the number alone, as the first release did. */
        public IfStillAt(int revision) {
            this(revision, 0);
        }
    }

    /** Like {@link IfStillAt}, but the results and retirements that routers save by themselves do not count. */
    record IfNotEditedSince(DeskVersion version) implements DeskChange {
        public static DeskChange guarding(DeskVersion version, DeskChange change) {
            return new Together(List.of(new IfNotEditedSince(version), change));
        }
    }

    /** Like {@link IfStillAt}, but only a change to this switch counts, so a busy desk cannot keep a shard's kill out. */
    record IfNotSwitchedSince(DeskVersion version, Kill kill) implements DeskChange {
        /** Turns the switch on, unless someone has set it since that version. */
        public static DeskChange turnOn(DeskVersion version, Kill kill) {
            return new Together(List.of(new IfNotSwitchedSince(version, kill), new SetKill(kill, true)));
        }
    }

    /** Rows that an operator asked for, and that the desk already had. It changes nothing, but overtakes held-up changes to them. */
    record Confirmed(DeskChange rows) implements DeskChange {
        /** Of many rows it keeps only the number, from the start, so that history never has to abridge it. */
        public static DeskChange of(DeskChange put) {
            return new Confirmed(DeskChanges.abridged(put));
        }
    }

    /** Lets contracts be listed on the next shard, which asks for this once it is ready. A repeat changes nothing. */
    record OpenShard(AddedShard shard) implements DeskChange {}

    /** After a restore of very old folders, even a contract that names no shard may have traded on another. It is for good. */
    record DoubtHashes() implements DeskChange {}

    /** Several changes that take effect together. */
    record Together(List<DeskChange> changes) implements DeskChange {}

    /**
     * Only in logs of releases before 0.7.0, which merged a forked desk. A copy that is at that version gives way to the result.
     *
     * @param before the lost versions that led to it or only took it in, of which the same is true
     */
    record Repaired(DeskVersion branch, String note, List<DeskVersion> before) implements DeskChange {
        public Repaired {
            before = Objects.requireNonNullElse(before, List.of());
        }
    }

    /** Marks a desk that holds these {@link DeskCopies}, and waits for an operator. */
    record Forked(List<DeskVersion> copies) implements DeskChange {}

    /**
     * Ends a fork, by keeping the copy with this {@link DeskVersion#id}.
     *
     * @param dropped the versions that give way to it, which shard 0 fills in
     */
    record Picked(String copy, List<DeskVersion> dropped) implements DeskChange {
        public Picked(String copy) {
            this(copy, List.of());
        }
    }

    /** Only in {@link Desk#whole}: a slice of what the desk keeps of another copy. */
    record CopyPart(DeskVersion copy, DeskChange slice) implements DeskChange {}

    /** Stands for the slices that a ledger has in its {@link DeskStaging}, under the revision's token. */
    record Staged(int slices) implements DeskChange {}

    /** Only in history, in place of many rows. */
    record Abridged(String what, int rows) implements DeskChange {
        static final String CONTRACTS = "contracts";
        static final String TRADERS = "traders";
    }

    /** Only in {@link Desk#whole}. */
    record PutHistory(List<DeskHistory.Line> lines) implements DeskChange {}
}
