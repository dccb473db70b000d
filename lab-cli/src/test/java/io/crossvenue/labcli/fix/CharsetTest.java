package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A stock QuickFIX/J writes ISO-8859-1. */
@Tag("slow")
class CharsetTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String ORDER = "35=D|11=Müller|1=Zürich|54=1|38=10|40=2|44=0.45|59=1|55=";

    @Test
    void textIsTheSameOverHttpAndReturnsAsItWasSent() throws Exception {
        try (QuickFixClient engine = engine(0, "")) {
            engine.send(ORDER + "C0");

            engine.expect("150=0|11=Müller|1=Zürich");
            assertThat(CLUSTER.call(0, "GET", "/v1/orders", CLUSTER.key(0), null)
                            .at("/orders/0/clientOrderId")
                            .asText())
                    .isEqualTo("Müller");
            assertThat(engine.complaints).isEmpty();
        }
    }

    @Test
    void aLogonThatNamesTheCharsetGetsItInTheReportsThatWereMissed() throws Exception {
        try (QuickFixClient engine = engine(1, "LogonTag1=347=ISO-8859-1")) {
            engine.send(ORDER + "C1");
            engine.expect("150=0|11=Müller");
            engine.logOut();
            CLUSTER.setBook("alder", "C1", "", "0.40 10");
            engine.logOn();

            engine.expect("150=F|11=Müller|1=Zürich");
        }
    }

    @Test
    void aBrokersAccountIsNeverGuessedAndGuardsItsCancel() throws Exception {
        String name = "JOSÉ SILVA";
        // In ISO-8859-1, both are valid UTF-8 too. The second is how the router itself writes a Cyrillic name.
        List<String> ambiguous = List.of(
                "JOSÉ\u00a0SILVA", new String("иван".getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1));
        CLUSTER.call(0, "PUT", "/v1/admin/traders/T2", CLUSTER.info().operatorKey(), Map.of("role", "broker"));
        try (QuickFixClient engine = engine(2, "LogonTag1=347=ISO-8859-1")) {
            for (String either : ambiguous) {
                engine.send(ORDER.replace("Zürich", either) + "C2");
                engine.send("35=q|11=all|530=7|1=" + either);
            }
            engine.await("four Rejects", () -> engine.complaints.size() == 4);
            assertThat(engine.complaints).allMatch(reject -> reject.contains("log on with MessageEncoding(347)=UTF-8"));
            engine.send(ORDER.replace("Zürich", name) + "C2");
            engine.expect("150=0|1=" + name);
            assertThat(CLUSTER.call(0, "GET", "/v1/orders", CLUSTER.key(2), null)
                            .findValuesAsText("account"))
                    .containsExactly(name);

            engine.send("35=F|11=wrong|41=Müller|1=bob|54=1|55=C2");
            engine.expect("35=9|11=wrong|58=Account(1) is not that of the order");
            engine.send("35=F|11=right|41=Müller|1=" + name + "|54=1|55=C2");
            engine.expect("150=4|11=right");
        }
    }

    private static QuickFixClient engine(int trader, String setting) throws Exception {
        int port = CLUSTER.info().routers().get(0).fixPort();
        return new QuickFixClient("T" + trader, CLUSTER.key(trader), port, port, setting);
    }
}
