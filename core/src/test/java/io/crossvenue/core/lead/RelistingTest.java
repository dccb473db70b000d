package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Relisting;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RelistingTest {
    private static final Listing ON_A = new Listing("A", "C.A", Outcome.YES);
    private static final Listing ON_B = new Listing("B", "C", Outcome.YES);

    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final long order = shard.restOnA();

    static Stream<Contract> replacements() {
        return Stream.of(
                contract("C", new Listing("A", "OTHER", Outcome.YES), ON_B),
                contract("C", new Listing("A", "C.A", Outcome.NO), ON_B),
                contract("C", ON_A),
                contract("C"));
    }

    @ParameterizedTest
    @MethodSource("replacements")
    void replacingAListingIsRefusedAndEndsAnOrderThatGotPastTheCheck(Contract changed) {
        assertThatThrownBy(() -> check(changed)).hasMessageContaining("C has working orders");

        save(new DeskChange.PutContracts(List.of(changed)));
        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.RELISTED);
        assertThat(shard.order(order).children()).hasSize(1);
    }

    @Test
    void aChildThatWasSettledByHandKeepsItsSymbolUntilItsVenueEndsIt() {
        shard.a.drop();
        shard.waitMillis(2_500);
        shard.settle(order, false);
        save(new DeskChange.PutContracts(List.of(contract("C", ON_B))));

        assertThatThrownBy(() -> check(contract("D", ON_A))).hasMessageContaining("D cannot take the symbol C.A on A");
        shard.a.logOn();
        shard.a.answers(ChildState.CANCELLED, 0);
        check(contract("D", ON_A));
    }

    @Test
    void aNewVenueOrTitleEndsNothing() {
        save(new DeskChange.PutVenues(List.of(new VenueTerms("N", Finality.ORDERED, 100, 3_000, 0, Fees.FREE))));
        Contract wider = new Contract("C", "Rain", List.of(new Listing("N", "C.N", Outcome.NO), ON_B, ON_A));

        check(wider);
        save(new DeskChange.PutContracts(List.of(wider)));

        assertThat(shard.order(order).stop()).isNull();
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aSymbolMovesToAnotherContractOnlyOnceItsLastChildHasEnded() {
        shard.cancel(order);
        check(contract("C", ON_B));
        save(new DeskChange.PutContracts(List.of(contract("C", ON_B))));

        assertThatThrownBy(() -> check(contract("D", ON_A))).hasMessageContaining("D cannot take the symbol C.A on A");
        shard.a.reports(ChildState.CANCELLED, 0);
        check(contract("D", ON_A));
    }

    @ParameterizedTest
    @CsvSource({"OTHER, YES, false", "C.A, NO, false", "OTHER, YES, true", "C.A, NO, true"})
    void aVenueGetsNoOtherListingWhileAChildMayYetFillThere(String symbol, Outcome outcome, boolean settledByHand) {
        Contract changed = contract("C", new Listing("A", symbol, outcome), ON_B);
        shard.a.drop();
        shard.cancel(order);
        shard.waitMillis(2_500);
        if (settledByHand) {
            shard.settle(order, false);
        }
        assertThatThrownBy(() -> check(changed)).hasMessageContaining("may yet fill");

        save(new DeskChange.PutContracts(List.of(contract("C", ON_B))));
        assertThatThrownBy(() -> check(changed)).hasMessageContaining("may yet fill");
        check(contract("C", ON_A, ON_B));

        shard.a.logOn();
        shard.a.answers(ChildState.CANCELLED, 0);
        check(changed);
    }

    @Test
    void aContractMovesToNoMarketOfAnotherVenueWhileAChildMayYetFill() {
        shard.a.drop();
        shard.cancel(order);
        shard.waitMillis(2_500);
        save(new DeskChange.PutContracts(List.of(contract("C", ON_A))));
        assertThatThrownBy(() -> check(contract("C", new Listing("A", "OTHER", Outcome.YES))))
                .hasMessageContaining("may yet fill");

        Contract moved = contract("C", new Listing("B", "OTHER", Outcome.YES));
        assertThatThrownBy(() -> check(moved)).hasMessageContaining("may yet fill");
        shard.settle(order, false);
        assertThatThrownBy(() -> check(moved)).hasMessageContaining("may yet fill");

        shard.a.logOn();
        shard.a.answers(ChildState.CANCELLED, 0);
        check(moved);
    }

    @Test
    void aRevisionOfTheFirstReleaseReplaysWithoutEndingAnOrder() {
        DeskChange change = new DeskChange.PutContracts(List.of(contract("C", ON_B)));

        shard.ledger.apply(new DeskCommand.Revise(new Revision(2, 0, "ops", 1, change)), 1);

        assertThat(shard.ledger.desk().revision()).isEqualTo(2);
        assertThat(shard.order(order).stop()).isNull();
    }

    private void check(Contract proposed) {
        Relisting.check(shard.ledger, List.of(proposed), any -> false);
    }

    private void save(DeskChange change) {
        shard.leader.propose(new DeskCommand.Revise(
                Revision.following(shard.ledger.desk().version(), 0, "ops", shard.time.wallMicros(), change)));
        shard.commit();
    }

    private static Contract contract(String name, Listing... listings) {
        return new Contract(name, "", List.of(listings));
    }
}
