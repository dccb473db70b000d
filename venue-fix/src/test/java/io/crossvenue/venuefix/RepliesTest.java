package io.crossvenue.venuefix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.adapter.ReportCheck;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import io.crossvenue.core.venue.VenueReport.Trouble;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Safety rule 3, where a venue's words become what they prove. */
class RepliesTest {
    private static final Set<Reason> FINAL = Set.of(
            Reason.REFUSED,
            Reason.RATE_LIMIT,
            Reason.HALTED,
            Reason.CLOSED,
            Reason.TOO_LATE,
            Reason.INVALID,
            Reason.SELF_TRADE,
            Reason.WOULD_TAKE,
            Reason.NO_FUNDS);

    @ParameterizedTest
    @EnumSource
    void aRejectEndsAChildOnlyIfItsReasonIsKnownToBeFinal(Reason reason) {
        VenueReport report = Replies.read(new Reply.Execution("c1", 5, State.REJECTED, 0, null, reason));

        if (FINAL.contains(reason)) {
            assertThat(((VenueReport.Found) report).state()).isEqualTo(ChildState.REJECTED);
        } else {
            assertThat(report).isEqualTo(new VenueReport.Unclear("c1", 5, About.ORDER, Trouble.NONE));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedCancelOrQuerySaysNothingOfTheChild(Reason reason) {
        assertThat(Replies.read(new Reply.CancelRefused("c1", 5, reason))).isInstanceOf(VenueReport.Unclear.class);
        assertThat(Replies.read(new Reply.QueryRefused("c1", 5, 7, reason))).isInstanceOf(VenueReport.Unclear.class);
    }

    @Test
    void notFoundKeepsItsQueryAndTheTimeAsOfWhichItHolds() {
        Reply answer = new Reply.Status("c1", 900, 7, 100, State.NOT_FOUND, 0, List.of());

        assertThat(Replies.read(answer)).isEqualTo(new VenueReport.NotFound("c1", 900, 7, 100));
    }

    @ParameterizedTest
    @ValueSource(longs = {Reply.IMPOSSIBLE_SIZE, 40})
    void aNotFoundWithAFilledSizeIsAnImpossibleAnswerAndProvesNothing(long filled) {
        VenueReport answer = Replies.read(new Reply.Status("c1", 900, 7, 100, State.NOT_FOUND, filled, List.of()));

        assertThat(answer).isInstanceOf(VenueReport.Found.class);
        assertThat(new ReportCheck(Sizes.ONE).vetted(answer))
                .isEqualTo(new VenueReport.Unclear("c1", 900, About.QUERY, Trouble.NONE));
    }

    @ParameterizedTest
    @CsvSource({"-1, 0", "0, 0", "5000, -1"})
    void aReductionWithAnImpossibleSizeIsNotConfirmed(long size, long filled) {
        assertThat(Replies.read(new Reply.Reduced("c1", 5, size, filled)))
                .isEqualTo(new VenueReport.Unclear("c1", 5, About.CANCEL, Trouble.NONE));
    }

    @ParameterizedTest
    @CsvSource({"-1, 5000, false", "5000, -1, false", "5000, 5000, true"})
    void oneImpossibleSizeOfAListedChildIsNotHiddenByTheOther(long filled, long left, boolean sound) {
        Reply.Listed order = new Reply.Listed("c1", "C", true, State.WORKING, filled, left, Reason.NONE);

        assertThat(Replies.page(new Reply.MassStatus("list1", 5, 5, List.of(order), 0))
                        .children())
                .map(listed -> new ReportCheck(Sizes.ONE).sound(listed))
                .containsExactly(sound);
    }

    @Test
    void aFillThatNoOrderCouldHaveLeavesTheChildAtRisk() {
        Reply.Trade impossible = new Reply.Trade("x", 10_001, 100, 0, false, 0, null);

        assertThat(new ReportCheck(Sizes.ONE)
                        .vetted(Replies.read(new Reply.Execution("c1", 5, State.FILLED, 100, impossible, Reason.NONE))))
                .isInstanceOf(VenueReport.Unclear.class);
        assertThat(new ReportCheck(Sizes.ONE)
                        .vetted(Replies.read(new Reply.Status("c1", 5, 7, 5, State.FILLED, 100, List.of(impossible)))))
                .isInstanceOf(VenueReport.Unclear.class);
    }
}
