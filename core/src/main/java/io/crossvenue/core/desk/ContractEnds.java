package io.crossvenue.core.desk;

import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How contracts have ended: the results of those that are still listed, and the names of those that have retired. Immutable. */
public final class ContractEnds {
    static final ContractEnds NONE = new ContractEnds(new SortedRows<>(), new SortedRows<>());

    final SortedRows<Resolution> resolutions;
    final SortedRows<Retired> retired;

    private ContractEnds(SortedRows<Resolution> resolutions, SortedRows<Retired> retired) {
        this.resolutions = resolutions;
        this.retired = retired;
    }

    public Resolution resolution(String contract) {
        return Objects.requireNonNullElse(resolutions.get(contract), Resolution.NONE);
    }

    /** The same, also of a contract that has retired, while its name is taken. */
    public Resolution lastResults(String contract) {
        Retired gone = retired(contract);
        return gone == null ? resolution(contract) : gone.results();
    }

    /** The names of the contracts that have a result on any venue. */
    public Iterator<String> resolved() {
        return resolutions.values().stream()
                .filter(resolution -> !resolution.isEmpty())
                .map(resolution -> resolution.words().get(0).contract())
                .iterator();
    }

    /** Null unless a contract has retired under this name, and the name is still taken. */
    public @Nullable Retired retired(String name) {
        return retired.get(name);
    }

    public Collection<Retired> retired() {
        return retired.values();
    }

    /** The retired names that the earlier desk had taken, and that have been freed since. */
    public List<String> freedSince(ContractEnds earlier) {
        return retired.differences(earlier.retired).stream()
                .filter(name -> earlier.retired(name) != null && !hasSameRetirement(name, earlier))
                .toList();
    }

    /** Whether one contract has retired under this name in both, though its results may have been corrected in either. */
    public boolean hasSameRetirement(String name, ContractEnds other) {
        Retired own = retired(name);
        return own != null && own.isSameAs(other.retired(name));
    }

    /** The names that have retired since the earlier desk, whether or not it had their contracts. */
    public List<String> retiredSince(ContractEnds earlier) {
        return earlier.freedSince(this);
    }

    /** The names whose {@link #lastResults} may differ from the other's. */
    public List<String> resultsChangedSince(ContractEnds other) {
        return Stream.concat(
                        resolutions.differences(other.resolutions).stream(),
                        retired.differences(other.retired).stream())
                .distinct()
                .toList();
    }

    List<Payout> payouts() {
        return resolutions.values().stream().flatMap(Resolution::history).toList();
    }

    ContractEnds resolving(List<Payout> payouts, long atMicros) {
        Map<String, @Nullable Resolution> edits = new HashMap<>();
        for (Payout payout : payouts) {
            edits.compute(
                    payout.contract(),
                    (contract, edited) -> (edited == null ? resolution(contract) : edited).with(payout, atMicros));
        }
        return new ContractEnds(resolutions.with(edits), retired);
    }

    ContractEnds correcting(Payout payout, long atMicros) {
        Retired gone = retired(payout.contract());
        return gone == null
                ? resolving(List.of(payout), atMicros)
                : new ContractEnds(
                        resolutions,
                        retired.with(
                                Map.of(gone.contract(), gone.with(gone.results().with(payout, atMicros)))));
    }

    ContractEnds withdrawing(String contract, Predicate<Payout> withdrawn, long atMicros) {
        return resolving(
                resolution(contract).words().stream()
                        .filter(withdrawn)
                        .map(Payout::withdrawal)
                        .toList(),
                atMicros);
    }

    ContractEnds retiring(List<Retired> names, long atMicros) {
        Map<String, @Nullable Resolution> dropped = new HashMap<>();
        Map<String, @Nullable Retired> added = new HashMap<>();
        for (Retired name : names) {
            if (retired(name.contract()) == null) {
                dropped.put(name.contract(), null);
                added.put(
                        name.contract(),
                        name.atMicros() == 0
                                ? new Retired(name.contract(), atMicros, resolution(name.contract()), name.shard())
                                : name);
            }
        }
        return new ContractEnds(resolutions.with(dropped), retired.with(added));
    }

    ContractEnds forgetting(List<String> names) {
        Map<String, @Nullable Retired> dropped = new HashMap<>();
        names.forEach(name -> dropped.put(name, null));
        return new ContractEnds(resolutions, retired.with(dropped));
    }
}
