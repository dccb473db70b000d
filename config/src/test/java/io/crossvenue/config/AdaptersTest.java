package io.crossvenue.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.router.RouterSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The adapter here is compiled by the test, so that it can come only from its jar. */
class AdaptersTest {
    private static final String SERVICES = "META-INF/services/" + VenueAdapter.class.getName();
    private static final String SOURCE = """
            import io.crossvenue.adapter.*;
            import io.crossvenue.core.desk.Finality;
            import io.crossvenue.core.venue.Guarantees;
            import io.crossvenue.platform.Connection;
            import java.util.Set;

            public class Acme implements VenueAdapter {
                static String found() {
                    return java.util.ServiceLoader.load(VenueAdapter.class).stream()
                            .anyMatch(provider -> provider.type() == Acme.class) ? "found" : "missing";
                }
                final String whenMade = found();
                public String name() { return "acme"; }
                public long sizeStepHundredths() { return 100; }
                public Guarantees guarantees() { return new Guarantees(Set.of(Finality.DEADLINE), Set.of(), false, false); }
                public void check(VenueAddress venue) {
                    if (venue.settings().containsKey("colour")) throw new IllegalArgumentException("acme has no colour");
                }
                public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener to) { return null; }
                public FeedSession openFeed(VenueAccess venue, FeedSession.Listener to) {
                    to.closed(whenMade);
                    to.closed(found());
                    venue.loop().execute(() -> to.closed(found()));
                    venue.loop().schedule(1, () -> to.closed(found()));
                    new Thread(() -> to.closed(found())).start();
                    venue.network().connect(venue.loop(), venue.address().feed(), new Connection.Handler() {
                        public void opened(Connection connection) { to.closed(found()); }
                        public void received(java.nio.ByteBuffer bytes) {}
                        public void closed(String why) {}
                    });
                    return new FeedSession() {
                        public void subscribe(java.util.Map<Integer, String> symbols) {}
                        public void close() { to.closed(found()); }
                    };
                }
            }
            """;

    @TempDir
    static Path folder;

    @BeforeAll
    static void makeJars() throws IOException {
        Path source = Files.writeString(folder.resolve("Acme.java"), SOURCE);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        byte[] compiled = Files.readAllBytes(folder.resolve("Acme.class"));
        Map<String, byte[]> whole = new HashMap<>(Map.of(SERVICES, "Acme".getBytes(UTF_8)));
        for (String name : List.of("Acme.class", "Acme$1.class", "Acme$2.class")) {
            whole.put(name, Files.readAllBytes(folder.resolve(name)));
        }
        jar("acme.jar", whole);
        // The class file of an adapter for 0.4.0, which had no such method.
        whole.put(
                "Acme.class",
                new String(compiled, ISO_8859_1)
                        .replace("sizeStepHundredths", "someOtherMethodOf4")
                        .getBytes(ISO_8859_1));
        jar("whole-contracts.jar", whole);
        jar("unnamed.jar", Map.of("Acme.class", compiled));
        jar("classless.jar", Map.of(SERVICES, "Acme".getBytes(UTF_8)));
    }

    @Test
    void anAdapterIsLoadedFromItsJarByNameAndGetsItsSettings() throws IOException {
        RouterConfig config =
                read("adapter: acme, jar: acme.jar, finality: deadline, settings: {url: 'x:/y', id: 007}");

        RouterSettings.VenueEndpoint venue = config.settings(0).venues().get(0);

        assertThat(venue.adapter().toString()).startsWith("Acme@");
        assertThat(venue.address().settings()).isEqualTo(Map.of("url", "x:/y", "id", "007"));
        assertThat(config.settings(0).venues().get(0).adapter()).hasSameClassAs(venue.adapter());
    }

    @Test
    void anAdapterThatCountsWholeContractsIsRefused() {
        assertThatThrownBy(() -> read("adapter: acme, jar: whole-contracts.jar, finality: none")
                        .settings(0))
                .hasMessageContaining("whole-contracts.jar was built for Crossvenue 0.4.0 or earlier")
                .hasMessageContaining("Sizes are now in hundredths");
    }

    @Test
    void onlyASizeStepThatTheAdapterCarriesIsTaken() throws IOException {
        String venue = "adapter: acme, jar: acme.jar, finality: none, sizeStep: ";

        assertThat(read(venue + "'1'").settings(0).venues().get(0).terms().sizeStep())
                .isEqualTo(1_00);
        assertThatThrownBy(() -> read(venue + "0.01")).hasMessageContaining("sizeStep is finer than the 1");
        for (String step : List.of("0", "5")) {
            assertThatThrownBy(() -> read(venue + step)).hasMessageContaining("sizeStep must be 1");
        }
        assertThatThrownBy(() -> read(venue + "0.001")).hasMessageContaining("sizeStep may have at most 2 decimals");
    }

    @Test
    @Timeout(60)
    void serviceLoaderFindsTheJarsClassesWhereverItsCodeRuns() throws Exception {
        VenueAdapter adapter = read("adapter: acme, jar: acme.jar, finality: none")
                .settings(0)
                .venues()
                .get(0)
                .adapter();
        BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
        FeedSession.Listener listener = recorder(FeedSession.Listener.class, heard);
        ClassLoader before = Thread.currentThread().getContextClassLoader();

        try (RealHost host = new RealHost()) {
            Loop loop = host.newLoop("router");
            Network network = host.network(null);
            Address feed = network.listen(
                            loop,
                            new Address("127.0.0.1", 0),
                            () -> recorder(Connection.Handler.class, new LinkedBlockingQueue<>()))
                    .address();
            VenueAccess access = new VenueAccess(
                    new VenueAddress("real", null, feed, Map.of()), loop, network, "", loop::wallMicros);
            loop.execute(() -> adapter.openFeed(access, listener).close());

            for (int place = 0; place < 7; place++) {
                assertThat(heard.take()).isEqualTo("found");
            }
        }
        assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(before);
    }

    /** It records the first argument of each call. */
    private static <T> T recorder(Class<T> type, BlockingQueue<Object> heard) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (self, method, arguments) -> heard.add(arguments[0])));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            adapter: acme, finality: none                     | must be one of [fix], not 'acme'; another one needs its jar
            adapter: fix, jar: acme.jar, finality: none       | adapter must be one of [acme], not 'fix'
            jar: acme.jar, finality: none                     | adapter is missing
            adapter: acme, jar: gone.jar, finality: none      | gone.jar is missing or unreadable
            adapter: acme, jar: Acme.java, finality: none     | Acme.java cannot be loaded
            adapter: acme, jar: unnamed.jar, finality: none   | names no adapter of its own in META-INF/services/
            adapter: acme, jar: classless.jar, finality: none | Provider Acme not found
            adapter: acme, jar: acme.jar, finality: ordered   | does not guarantee the finality ordered; it offers [deadline, none]
            adapter: acme, jar: acme.jar, finality: none, selfTrade: cancel-resting | does not guarantee the selfTrade cancel-resting
            adapter: acme, jar: acme.jar, finality: none, settings: {colour: red}   | venues.real: acme has no colour
            """)
    void aVenueThatItsAdapterCannotServeIsRefused(String keys, String complaint) {
        assertThatThrownBy(() -> read(keys))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(complaint);
    }

    private static RouterConfig read(String keys) throws IOException {
        return RouterConfig.read(Files.writeString(folder.resolve("cluster.yaml"), """
                routers: [{peer: 127.0.0.1:7100, http: 127.0.0.1:8100, fix: 127.0.0.1:9100, dataDir: r0}]
                venues: {real: {fee: {}, %s}}
                """.formatted(keys)));
    }

    private static void jar(String name, Map<String, byte[]> entries) throws IOException {
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(folder.resolve(name)))) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                out.putNextEntry(new JarEntry(entry.getKey()));
                out.write(entry.getValue());
            }
        }
    }
}
