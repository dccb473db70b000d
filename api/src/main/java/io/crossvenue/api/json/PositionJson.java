package io.crossvenue.api.json;

import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.front.Front;
import org.jspecify.annotations.Nullable;

/** Positions and their sums, as users see them. */
public final class PositionJson {
    private PositionJson() {}

    /** An average cost and a mark belong to one contract, so other sums have null for them. */
    public static void figures(JsonOut out, Grouping by, Valuation row) {
        boolean oneContract = by == Grouping.CONTRACT;
        out.text(Words.of(by), row.name().isEmpty() ? null : row.name())
                .size("size", row.size())
                .sizes("byVenue", row.byVenue());
        if (row.carrying() > 0) {
            out.size("carried", row.carried());
        }
        out.money("cash", row.cashMicros()).money("fees", row.feesMicros());
        money(
                out,
                "averageCost",
                oneContract && row.averageMicros().isPresent(),
                row.averageMicros().orElse(0));
        money(out, "realized", row.uncosted() < row.positions(), row.realizedMicros());
        money(out, "mark", oneContract && row.markMicros() != Valuation.NO_MARK, row.markMicros());
        money(out, "unrealized", row.valued() > 0, row.unrealizedMicros());
        out.money("exposure", row.exposureMicros())
                .size("openBuy", row.openBuy())
                .size("openSell", row.openSell());
    }

    public static void sum(JsonOut out, Grouping by, Valuation row) {
        figures(out, by, row);
        out.number("count", row.positions()).number("uncosted", row.uncosted()).number("unmarked", row.unmarked());
    }

    /** What stands beside the rows of an answer. */
    public static void rest(JsonOut out, Front.PositionPage page) {
        if (page.streamCursor().lacksAShard()) {
            out.nothing("retired").nothing("streamCursor");
            return;
        }
        out.object(
                        "retired",
                        page.retired(),
                        (retired, total) -> retired.money("cash", total.cashMicros())
                                .money("fees", total.feesMicros())
                                .money("realized", total.realizedMicros())
                                .number("uncosted", total.uncosted()))
                .text("streamCursor", page.streamCursor().text());
    }

    public static void balance(JsonOut out, String venue, VenueFunds.@Nullable Balance balance) {
        out.text("venue", venue);
        if (balance == null) {
            out.nothing("cash").nothing("free").nothing("asOf");
        } else {
            out.money("cash", balance.cashMicros())
                    .money("free", balance.freeMicros())
                    .time("asOf", balance.asOfMicros());
        }
    }

    private static void money(JsonOut out, String name, boolean known, long micros) {
        if (known) {
            out.money(name, micros);
        } else {
            out.nothing(name);
        }
    }
}
