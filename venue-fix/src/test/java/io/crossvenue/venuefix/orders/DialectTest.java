package io.crossvenue.venuefix.orders;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.FakeSocket;
import io.crossvenue.venuefix.Mutations;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import io.crossvenue.venuefix.orders.Reply.Trade;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DialectTest {
    private static final long AT = 1_893_456_061_000_007L;
    private static final Trade REBATED = new Trade("alder-9", 1, 40, -1, true, AT - 5, null);
    private static final Reply.Listed CANCELLED =
            new Reply.Listed("A-1", "C0", false, State.CANCELLED, 40, 0, Reason.REQUESTED);
    private static final List<Request> REQUESTS = List.of(
            new Request.NewOrder("A-1", "C0", true, 5000, 60_00, true, AT),
            new Request.NewOrder("A-2", "Zürich=rain", false, 9999, 1_000_000_000, false, 0),
            new Request.NewOrder("A-5", "C0", true, 5000, 60_00, true, 0, false, 0, "acme/Zoë 1=2"),
            new Request.Cancel("A-1", "C0", false),
            new Request.Query("A-1", "C0", true, Long.MAX_VALUE),
            new Request.Query("A-1", "C0", true, 7, 1_024),
            new Request.MassStatus("list1", AT, -7),
            new Request.Corrections("list2", 7));

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100_000})
    void everyMessageArrivesAsItWasSentHoweverTheStreamIsCut(int sliceBytes) {
        DialectPair line = DialectPair.loggedOn();
        REQUESTS.forEach(line.session::send);
        replies().forEach(line::reply);
        line.carry(sliceBytes);

        assertThat(line.requests).isEqualTo(REQUESTS);
        assertThat(line.replies).isEqualTo(replies());
    }

    @Test
    void ordersAndNotFoundUseTheStandardTags() {
        DialectPair line = DialectPair.loggedOn();
        line.session.send(REQUESTS.get(0));
        line.reply(new Reply.Status("A-1", AT, 5, AT, State.NOT_FOUND, 0, List.of()));

        assertThat(DialectPair.text(line.desk.drain()))
                .contains("|35=D|", "|11=A-1|55=C0|54=1|", "|38=60|40=2|44=0.5000|59=3|62=20300101-00:01:01.000007|");
        assertThat(DialectPair.text(line.venue.drain()))
                .contains("|35=8|", "|150=I|", "|39=8|", "|103=5|", "|17=0|", "|790=5|");
    }

    @Test
    void aSizeHasDecimalsOnlyIfItIsNotWhole() {
        DialectPair line = DialectPair.loggedOn();
        line.session.send(new Request.Reduce("A-1", "C0", true, 12_05));
        line.session.send(new Request.Reduce("A-1", "C0", true, 12_00));

        assertThat(DialectPair.text(line.desk.drain())).contains("|38=12.05|", "|38=12|");
    }

    @Test
    void listsAreOfferedOnlyByALogonThatNamesThem() {
        DialectPair offering = new DialectPair();
        offering.offersLists = true;
        offering.carry(1000);

        assertThat(offering.session.givesLists()).isTrue();
        assertThat(DialectPair.loggedOn().session.givesLists()).isFalse();
    }

    @Test
    void aPageThatLacksAnOrderClosesTheConnection() {
        DialectPair line = DialectPair.loggedOn();
        line.desk.deliver(
                DialectPair.frame(
                        "35=8|34=2|584=list1|911=2|150=I|11=A-1|55=C0|54=1|39=0|14=0|151=5|912=Y|60=20300101-00:00:00|779=20300101-00:00:00|20003=0|"),
                1000);

        assertThat(line.replies).isEmpty();
        assertThat(line.desk.closed).isTrue();
    }

    @Test
    void textCannotAddAField() {
        DialectPair line = DialectPair.loggedOn();
        line.session.send(new Request.NewOrder("A-1", "C0\u000138=999", true, 5000, 60, true, 0));
        line.carry(1000);

        assertThat(line.requests).containsExactly(new Request.NewOrder("A-1", "C0 38=999", true, 5000, 60, true, 0));
    }

    @Test
    void anUnknownRejectCodeIsUnrecognised() {
        DialectPair line = DialectPair.loggedOn();
        line.desk.deliver(DialectPair.frame("35=8|34=2|11=A-1|60=20300101-00:00:00|150=8|39=8|14=0|103=77|"), 1000);

        assertThat(((Reply.Execution) line.replies.get(0)).reason()).isEqualTo(Reason.UNRECOGNISED);
    }

    @Test
    void aStatusAnswerThatRejectsVaguelyIsNoAnswer() {
        DialectPair line = DialectPair.loggedOn();
        String answer = "|11=A-1|60=20300101-00:00:00|150=I|39=8|14=0|790=7|779=20300101-00:00:00|";
        line.desk.deliver(DialectPair.frame("35=8|34=2" + answer + "103=77|"), 1000);
        line.desk.deliver(DialectPair.frame("35=8|34=3" + answer + "103=109|"), 1000);
        line.desk.deliver(DialectPair.frame("35=8|34=4" + answer), 1000);

        assertThat(line.replies)
                .hasExactlyElementsOfTypes(Reply.QueryRefused.class, Reply.QueryRefused.class, Reply.Status.class);
    }

    @ParameterizedTest
    @CsvSource({
        "0.5, -10, 0, 10",
        "0.5, 0, 0, 10",
        "0.5, 9.555, 0, 10",
        "0.50001, 10, 0, 10",
        "999999, 10, 0, 10",
        "0.5, 10, 100000000000000, 10",
        "0.5, 10, 0.0000001, 10",
        "0.5, 10, 0, -10",
        "0.5, 10, 0, 9.555"
    })
    void figuresThatCannotBeReadReachTheRouterAsImpossibleOnes(String price, String size, String fee, String filled) {
        DialectPair line = DialectPair.loggedOn();
        String child = "|60=20300101-00:00:00|11=A-1|14=" + filled + "|";
        String report = "150=F|39=2|17=x|31=%s|32=%s|12=%s|851=2|".formatted(price, size, fee);
        String entry = "|1362=1|1363=x|1364=%s|1365=%s|20001=%s|1443=2".formatted(price, size, fee);
        line.desk.deliver(DialectPair.frame("35=8|34=2" + child + report), 1000);
        line.desk.deliver(DialectPair.frame("35=8|34=3|150=I|39=2|790=7|779=20300101-00:00:00" + entry + child), 1000);
        line.desk.deliver(DialectPair.frame("35=AQ|34=4|568=list1|20003=1" + entry + child), 1000);

        assertThat(line.desk.closed).isFalse();
        Reply.Execution reported = (Reply.Execution) line.replies.get(0);
        Reply.Status answer = (Reply.Status) line.replies.get(1);
        Reply.Corrected listed =
                ((Reply.Corrections) line.replies.get(2)).trades().get(0);
        assertThat(List.of(
                        Math.min(reported.filled(), reported.trade().size()),
                        Math.min(answer.filled(), answer.trades().get(0).size()),
                        Math.min(listed.filled(), listed.trade().size())))
                .allMatch(least -> least < 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"9.555", "-10", "99999999999999"})
    void soDoSizesInANotFoundAReductionAndAList(String size) {
        DialectPair line = DialectPair.loggedOn();
        String child = "|11=A-1|60=20300101-00:00:00|779=20300101-00:00:00|14=" + size + "|";
        String page = "35=8|34=4|584=list1|911=1|150=I|55=C|54=1|39=0|912=Y|20003=0|151=";
        line.desk.deliver(DialectPair.frame("35=8|34=2|150=I|39=8|103=5|790=7" + child), 1000);
        line.desk.deliver(DialectPair.frame("35=8|34=3|150=5|38=" + size + child), 1000);
        line.desk.deliver(DialectPair.frame(page + size + child), 1000);

        assertThat(line.desk.closed).isFalse();
        Reply.Status answer = (Reply.Status) line.replies.get(0);
        Reply.Reduced reduced = (Reply.Reduced) line.replies.get(1);
        Reply.Listed listed = ((Reply.MassStatus) line.replies.get(2)).orders().get(0);
        assertThat(List.of(answer.filled(), reduced.size(), reduced.filled(), listed.filled(), listed.left()))
                .containsOnly(Reply.IMPOSSIBLE_SIZE);
    }

    @Test
    void damagedMessagesAreReadOrCloseTheConnectionAndNeverThrow() {
        DialectPair source = DialectPair.loggedOn();
        List<String> bodies = new ArrayList<>();
        REQUESTS.forEach(request -> {
            source.session.send(request);
            bodies.add(body(source.desk.drain()));
        });
        replies().stream().limit(9).forEach(reply -> {
            source.reply(reply);
            bodies.add(body(source.venue.drain()));
        });
        Random random = new Random(11);
        int read = 0;
        int closed = 0;
        for (int i = 0; i < 30_000; i++) {
            int pick = random.nextInt(bodies.size());
            byte[] body = bodies.get(pick).getBytes(StandardCharsets.ISO_8859_1);
            // Most damage gets a valid frame around it, or it would never pass the checksum.
            byte[] bytes = i % 5 == 0
                    ? Mutations.of(DialectPair.frame(bodies.get(pick)), random)
                    : DialectPair.frame(DialectPair.text(Mutations.of(body, random)));
            DialectPair line = DialectPair.loggedOn();
            FakeSocket socket = pick < REQUESTS.size() ? line.venue : line.desk;
            socket.deliver(bytes, 1 + random.nextInt(300));
            read += line.requests.size() + line.replies.size();
            closed += socket.closed ? 1 : 0;
        }

        assertThat(read).isGreaterThan(3000);
        assertThat(closed).isGreaterThan(10_000);
    }

    private static String body(byte[] frame) {
        String text = DialectPair.text(frame);
        return text.substring(text.indexOf("35="), text.length() - 7).replaceFirst("\\|34=\\d+", "|34=2");
    }

    private static List<Reply> replies() {
        List<Reply> replies = new ArrayList<>(List.of(
                new Reply.Execution("A-1", AT, State.WORKING, 0, null, Reason.NONE),
                new Reply.Execution(
                        "A-1",
                        AT,
                        State.FILLED,
                        100,
                        new Trade("alder-8", 5000, 60, 1_750_000, false, AT, null),
                        Reason.NONE),
                new Reply.Status(
                        "A-1",
                        AT,
                        -3,
                        AT - 1,
                        State.WORKING,
                        320,
                        Collections.nCopies(Dialect.FILLS_PER_ANSWER, REBATED)),
                new Reply.Status("A-1", AT, 4, AT, State.NOT_FOUND, 0, List.of()),
                new Reply.MassStatus("list1", AT, AT - 1, List.of(CANCELLED), 0)));
        for (Reason reason : Reason.values()) {
            replies.add(new Reply.Execution("A-1", AT, State.REJECTED, 0, null, reason));
            replies.add(new Reply.Execution("A-1", AT, State.CANCELLED, 40, null, reason));
            replies.add(new Reply.CancelRefused("A-1", AT, reason));
            replies.add(new Reply.QueryRefused("A-1", AT, 6, reason));
        }
        replies.add(new Reply.Status("A-1", AT, 5, AT, State.REJECTED, 0, List.of()));
        replies.add(new Reply.Status("A-1", AT, 5, AT, State.CANCELLED, 0, List.of(), Reason.REQUESTED));
        replies.add(new Reply.MassStatus("list2", AT, AT, List.of(), 0));
        replies.add(new Reply.MassStatus(
                "list3",
                AT,
                AT,
                List.of(new Reply.Listed("A-2", "C1", true, State.WORKING, 3, 7, Reason.NONE), CANCELLED),
                -9));
        replies.add(new Reply.MassStatusRefused("list4", AT, Reason.RATE_LIMIT));
        Trade bust = REBATED.corrected(new Reply.Correction("alder-c1", true, AT - 2));
        Trade repriced = REBATED.corrected(new Reply.Correction("alder-c2", false, AT - 1));
        replies.add(new Reply.Execution("A-1", AT, State.FILLED, 40, bust, Reason.NONE));
        replies.add(new Reply.Execution("A-1", AT, State.WORKING, 40, repriced, Reason.NONE));
        replies.add(new Reply.Status("A-1", AT, 5, AT, State.FILLED, 40, List.of(REBATED, repriced, REBATED, bust)));
        replies.add(new Reply.Corrections("list5", AT, List.of(), 0));
        replies.add(new Reply.Corrections(
                "list6",
                AT,
                Collections.nCopies(Dialect.CORRECTIONS_PER_PAGE, new Reply.Corrected("A-1", 40, bust)),
                32));
        return replies;
    }
}
