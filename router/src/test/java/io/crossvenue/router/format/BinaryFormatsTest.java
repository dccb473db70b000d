package io.crossvenue.router.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.RequestFormat;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.router.Codec;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BinaryFormatsTest {
    private static final long AT = 1_800_000_000_000_000L;
    private static final OrderKey KEY = new OrderKey("ann", "C7", "a1");
    private static final Terms TERMS = new Terms(Side.SELL, Outcome.NO, 100_00, 4_200, TimeInForce.GTC, 0);
    private static final Intent INTENT =
            new Intent(new Listing("elm", "E7", Outcome.YES), 4_300, 60_00, true, AT + 900);
    private static final Arrival ARRIVAL = new Arrival(
            List.of(new Level("elm", 4_300, 428_000, 60_00)),
            "elm",
            60_00,
            480_000,
            List.of(new PassedOver("fir", 4_400, 5_00, PassedOver.Why.CLAIMED)),
            0);
    private static final Execution FILL = new Execution("x9", 4_300, 60_00, -120, AT + 5, LiquidityFlag.MAKER, null);
    private static final CommandBatch ENTRY = new CommandBatch(
            AT,
            List.of(
                    new Command.Submit(KEY, TERMS, new Command.Checked(7, Holding.NONE), ARRIVAL, true, false, 0, null),
                    new Command.Route(1, INTENT),
                    new Command.Report(1, "K001-1", ChildState.FILLED, 60_00, List.of(FILL), 0, ""),
                    new OrderEdit.StopOrder(1, Stop.TRADER, "ann", "c1"),
                    new ShardCommand.SkipTo(9)));
    private static final Order ORDER = new Order(
            "K001",
            1,
            KEY,
            TERMS,
            TERMS,
            List.of(),
            null,
            Stop.TRADER,
            false,
            50,
            Status.CANCELLED,
            List.of(new Child("K001-1", INTENT, ChildState.FILLED, 60_00, 60_00, AT, AT + 7, AT + 7, 0, "")),
            List.of(new Fill("K001-1", "x9", "elm", 4_300, 60_00, -120, AT + 7, 3, AT + 5, LiquidityFlag.MAKER)),
            ARRIVAL,
            List.of(),
            AT,
            AT + 9,
            4,
            List.of(),
            null,
            null,
            Timeline.from(1),
            List.of(),
            Trimmed.NONE,
            ChangeDate.NONE,
            0,
            false,
            null,
            false,
            null);

    @Test
    void anyOrderComesBackAsCborWouldBringIt() {
        AnyValue any = new AnyValue(1);
        for (int i = 0; i < 2_000; i++) {
            checkRoundTrip(any.of(Order.class), Order.class);
        }
    }

    @Test
    void anyEntryComesBackAsCborWouldBringIt() {
        AnyValue any = new AnyValue(2);
        for (int i = 0; i < 3_000; i++) {
            checkRoundTrip(any.of(CommandBatch.class), CommandBatch.class);
        }
    }

    @Test
    void anySnapshotComesBackAsCborWouldBringIt() {
        AnyValue any = new AnyValue(3);
        for (int i = 0; i < 200; i++) {
            checkRoundTrip(any.of(LedgerState.class), LedgerState.class);
        }
    }

    @Test
    void anyRowOfTheDeskOrOfPositionsComesBack() {
        AnyValue any = new AnyValue(4);
        for (int i = 0; i < 200; i++) {
            for (Class<?> type : List.of(
                    Adjustment.class,
                    Contract.class,
                    Limits.class,
                    PositionState.class,
                    Retired.class,
                    Trader.class,
                    VenueTerms.class)) {
                Object row = any.of(type);

                assertThat(Codec.decode(Codec.encode(row), type)).isEqualTo(row);
            }
        }
    }

    /** Data folders hold these bytes, so a change that fails here needs a new version of the format. */
    @Test
    void theStoredBytesStayAsTheyAre() {
        assertThat(HexFormat.of().formatHex(Codec.encode(ENTRY)))
                .isEqualTo("028080e2c4f2a29903050106616e6e044337046131020264e8200300000700000b0106656c6dcc21c09f343c"
                        + "06656c6d3c80cc3a090106666972b02205070001020106656c6d04453701cc213c018a0e000003010c4b3030"
                        + "312d31033c01047839cc213cef010c0200000004010106616e6e01046331000d019f66536b6970546f9f09ff"
                        + "ff");
        assertThat(HexFormat.of().formatHex(Codec.encode(ORDER)))
                .isEqualTo("02084b30303101048080e2c4f2a2990306616e6e044337046131020264e82003000000010106656c6d044537"
                        + "01cc213c018a0e0000033c3c02101000000000010032050101047839cc213cef0110010c020b0106656c6dcc"
                        + "21c09f343c06656c6d3c80cc3a090106666972b022050700001400000003000000");
        checkRoundTrip(ENTRY, CommandBatch.class);
        checkRoundTrip(ORDER, Order.class);
    }

    @Test
    void aTraderOfAnEarlierReleaseHasItsRoleAndPaysNothingForSpeed() {
        String row = "019f63616e6e%s809f000000000000ffff";

        assertThat(Codec.decode(HexFormat.of().parseHex(row.formatted("f5")), Trader.class))
                .isEqualTo(new Trader("ann", Role.OPERATOR, List.of(), Limits.UNSET, 0));
        assertThat(Codec.decode(HexFormat.of().parseHex(row.formatted("f4")), Trader.class)
                        .role())
                .isEqualTo(Role.TRADER);
    }

    @Test
    void optionsThatEarlierReleasesHadKeepTheirBytes() {
        ByteWriter out = new ByteWriter(64);
        RequestFormat.terms(out, TERMS.with(OrderOptions.NONE.withPostOnly(true).withAccount("a")));

        assertThat(HexFormat.of().formatHex(out.toBytes())).endsWith("0101000100026100");
    }

    @Test
    void bytesThatEndEarlyOrLateAreRefused() {
        byte[] whole = Codec.encode(ORDER);
        for (int length = 0; length < whole.length + 3; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            if (length != whole.length) {
                assertThatThrownBy(() -> Codec.decode(cut, Order.class)).isInstanceOf(UncheckedIOException.class);
            }
        }
    }

    @Test
    void textThatIsNotUnicodeIsNeverStored() {
        assertThatThrownBy(() -> Codec.encode(new CommandBatch(AT, List.of(new OrderEdit.Annotate(1, "a\ud800")))))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("not valid Unicode");
    }

    private static <T> void checkRoundTrip(T value, Class<T> type) {
        byte[] bytes = Codec.encode(value);
        T back = Codec.decode(bytes, type);
        T fromCbor = Codec.decode(Cbor.encode(value), type);

        assertThat(back).isEqualTo(value).isEqualTo(fromCbor);
        assertThat(Codec.encode(back)).isEqualTo(bytes).isEqualTo(Codec.encode(fromCbor));
        assertThat(Cbor.encode(back)).isEqualTo(Cbor.encode(value));
    }
}
