package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.router.call.Timing;
import java.net.http.HttpResponse;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TimingHeadersTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void everyRepeatOfADecisionHasItsDate() throws InterruptedException {
        submit(TimingHeaders.DECIDED, "2020-01-01T00:00:00Z");
        submit(TimingHeaders.DECIDED, "2020-01-01T01:00:00+01:00");

        Timing first = server.front.timings.take();
        assertThat(first.date().latestMicros()).isEqualTo(1_577_836_800_000_000L);
        assertThat(first.lapsesMicros()).isEqualTo(1_577_836_830_000_000L);
        assertThat(server.front.timings.take()).isEqualTo(first);
    }

    @Test
    void oneClientsNumberedDecisionsHaveAKnownOrder() throws InterruptedException {
        ChangeDate first = numbered("2020-01-01T00:00:01Z", "9999999999999999.1");
        ChangeDate second = numbered("2020-01-01T00:00:00Z", "9999999999999999.9999999999999999");

        assertThat(second.sharesSourceWith(first)).isTrue();
        assertThat(second.sequence()).isGreaterThan(first.sequence());
        assertThat(second.latestMicros()).isEqualTo(1_577_836_800_000_000L);
        assertThat(numbered("2020-01-01T00:00:01Z", "8.1").sharesSourceWith(first))
                .isFalse();
    }

    private ChangeDate numbered(String decided, String sequence) throws InterruptedException {
        server.send(server.request("POST", "/v1/orders", ALICE, TestServer.ORDER)
                        .header(TimingHeaders.DECIDED, decided)
                        .header(TimingHeaders.SEQUENCE, sequence))
                .join();
        return server.front.timings.take().date();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aSubmitCanSayThatItMayBeARepeat(boolean mayRepeat) throws InterruptedException {
        submit(TimingHeaders.MAY_REPEAT, String.valueOf(mayRepeat));

        assertThat(server.front.timings.take().mayRepeat()).isEqualTo(mayRepeat);
    }

    @Test
    void aDateAloneDoesNotMakeASubmitNew() throws InterruptedException {
        submit(TimingHeaders.DECIDED, Instant.now().toString());

        assertThat(server.front.timings.take().mayRepeat()).isTrue();
    }

    @Test
    void aClientWhoseClockIsFastGainsNothing() throws InterruptedException {
        submit(TimingHeaders.DECIDED, Instant.now().plusSeconds(3_600).toString());

        assertThat(server.front.timings.take().date().latestMicros())
                .isLessThan(server.front.clockMicros() + 1_000_000);
    }

    @Test
    void anOperatorIsToldTheRevisionAndCanGiveItBack() throws InterruptedException {
        assertThat(revisionOf(server.get("/v1/admin/kills", OPERATOR))).isEqualTo("1");
        assertThat(revisionOf(server.call("PUT", "/v1/admin/kills", OPERATOR, "{\"scope\":\"desk\",\"on\":true}")))
                .isEqualTo("2");
        assertThat(revisionOf(submit(TimingHeaders.SEEN, "2"))).isEmpty();
        assertThat(server.front.timings.take().seenRevision()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "Crossvenue-Decided,yesterday",
        "Crossvenue-Decided,1700000000",
        "Crossvenue-May-Repeat,yes",
        "Crossvenue-Sequence,7",
        "Crossvenue-Sequence,7.1",
        "Crossvenue-Seen,0",
        "Crossvenue-Seen,99999999999"
    })
    void aMalformedHeaderIsRefusedByName(String name, String value) {
        HttpResponse<String> answer = submit(name, value);

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains(name);
        assertThat(server.front.submitted).isEmpty();
    }

    private HttpResponse<String> submit(String header, String value) {
        return server.send(server.request("POST", "/v1/orders", ALICE, TestServer.ORDER)
                        .header(header, value))
                .join();
    }

    private static String revisionOf(HttpResponse<String> answer) {
        return answer.headers().firstValue(TimingHeaders.REVISION).orElse("");
    }
}
