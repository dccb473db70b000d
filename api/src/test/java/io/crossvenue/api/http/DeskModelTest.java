package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.Words;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random edits, announcements, uploads and picks of a forked copy, through the API and on a {@link PlainDesk}. */
@Tag("slow")
class DeskModelTest {
    private static final long DAY_MICROS = 86_400_000_000L;
    private static final int DAYS = 3;
    private static final List<String> VENUES = List.of("alder", "birch");
    private static final List<String> CONTRACTS = List.of("C0", "C1");
    private static final List<String> TRADERS = List.of("carol", "dave");
    private static final List<String> PARTS = List.of("taker", "maker", "roundTo");
    private static final List<String> LIMITS = List.of("orderSize", "position");

    @AutoClose
    private final TestServer server = new TestServer();

    private final long todayMicros = server.front.clockMicros();
    private PlainDesk plain = new PlainDesk();
    private Random random;
    private int serial;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theDeskAgreesWithAPlainModel(int seed) {
        random = new Random(seed);
        begin();
        for (int round = 0; round < 6; round++) {
            edit(10);
            Desk backup = server.front.desk;
            PlainDesk plainBackup = plain.copy();
            edit(6);
            Desk lost = server.front.desk;
            PlainDesk plainLost = plain;

            server.front.desk = backup;
            plain = plainBackup;
            server.front.aheadMicros = 1_000L * (round + 1); // No edit shares a time with a lost one.
            edit(4);

            Desk restored = server.front.desk;
            boolean pickLost = random.nextBoolean();
            server.front.desk = DeskCopies.pick(
                    DeskCopies.ofRouter(restored, lost),
                    (pickLost ? lost : restored).version().id(),
                    round,
                    "operator",
                    todayMicros);
            PlainDesk dropped = pickLost ? plain : plainLost;
            plain = pickLost ? plainLost : plain;
            dropped.revoked.forEach(plain::revoke);
            if (pickLost) {
                dropped.cleared.forEach(plain::revokeAll); // It took all their keys after the lost ones were given.
            }
            compare();
        }
    }

    private void begin() {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        server.front
                .change(
                        "init",
                        new DeskChange.PutVenues(VENUES.stream()
                                .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, free))
                                .toList()))
                .join();
        call("POST", "traders", "name\ncarol\ndave\n", 200);
        call("POST", "contracts", "name,title,alder,birch\nC0,,C0,C0\nC1,,C1,C1\n", 200);
        for (String venue : VENUES) {
            PARTS.forEach(part -> plain.cells.put("fee " + venue + " 0 " + part, part.equals("roundTo") ? "1" : "0"));
            plain.cells.put("venue " + venue + " messagesPerSec", "100");
            CONTRACTS.forEach(contract -> plain.setSymbol(contract + " " + venue, contract));
        }
    }

    private void edit(int times) {
        for (int i = 0; i < times; i++) {
            Consumer<PlainDesk> edit =
                    anyEdit(any(CONTRACTS), any(VENUES), any(TRADERS), Integer.toString(++serial + 100));
            edit.accept(plain);
            compare();
        }
    }

    /** Makes an edit through the API, and returns what it means. Each sets a value that none has set before. */
    private Consumer<PlainDesk> anyEdit(String contract, String venue, String trader, String value) {
        String listing = contract + " " + venue;
        String terms = "contracts/" + contract + "/listings/" + venue;
        String part = any(PARTS);
        String fee =
                "'" + part + (part.equals("roundTo") ? "':'0.000" + value + "'" : "':{'flat':'0.000" + value + "'}");
        String limit = any(LIMITS);
        int day = random.nextInt(DAYS + 1);
        switch (random.nextInt(15)) {
            case 0, 1, 2 -> {
                call(
                        "PUT",
                        "venues/" + venue + "/fee",
                        "{" + fee + (day == 0 ? "" : ",'from':'" + start(day) + "'") + "}",
                        200);
                return set("fee " + venue + " " + day + " " + part, value);
            }
            case 3 -> {
                String row = "fee " + venue + " " + day;
                if (day == 0 || PARTS.stream().noneMatch(each -> plain.cells.containsKey(row + " " + each))) {
                    return desk -> {};
                }
                call("DELETE", "venues/" + venue + "/fee/" + start(day), "", 200);
                return desk -> desk.clear(row);
            }
            case 4, 5 -> {
                boolean minSize = random.nextInt(3) == 0;
                call("PATCH", terms, minSize ? "{'minSize':" + value + "}" : "{'fee':{" + fee + "}}", 200);
                String symbol = plain.cells.get("symbol " + listing);
                Consumer<PlainDesk> set = set("terms " + listing + " " + (minSize ? "minSize" : part), value);
                return desk -> {
                    if (symbol.equals(desk.cells.get("symbol " + listing))) {
                        set.accept(desk);
                    }
                };
            }
            case 6 -> {
                boolean turned = !plain.cells.containsKey("opposite " + listing + " is");
                String symbol = plain.cells.get("symbol " + listing);
                call(
                        "PATCH",
                        "contracts/" + contract,
                        "{'listings':[{'venue':'%s','symbol':'%s','outcome':'%s'}]}"
                                .formatted(venue, symbol, turned ? "no" : "yes"),
                        200);
                return desk -> {
                    desk.setSymbol(listing, symbol);
                    desk.cells.compute("opposite " + listing + " is", (cell, old) -> turned ? "true" : null);
                };
            }
            case 7 -> {
                boolean opposite = plain.cells.containsKey("opposite " + listing + " is");
                call("POST", "contracts", "name," + venue + "\n" + contract + ",S" + value + "\n", 200);
                return desk -> {
                    desk.setSymbol(listing, "S" + value);
                    desk.cells.compute("opposite " + listing + " is", (cell, old) -> opposite ? "true" : null);
                };
            }
            case 8 -> {
                call("POST", "contracts", "name,title\n" + contract + ",T" + value + "\n", 200);
                return set("title " + contract, "T" + value);
            }
            case 9 -> {
                call("PATCH", "venues/" + venue, "{'messagesPerSec':" + value + "}", 200);
                return set("venue " + venue + " messagesPerSec", value);
            }
            case 10 -> {
                boolean ofDesk = random.nextBoolean();
                call(
                        "PATCH",
                        ofDesk ? "limits" : "traders/" + trader + "/limits",
                        "{'" + limit + "':" + value + "}",
                        200);
                return set("limit " + (ofDesk ? "desk" : trader) + " " + limit, value);
            }
            case 11, 12 -> {
                String key = anyKey(trader, value);
                boolean refused = plain.revoked.contains(key);
                boolean held = plain.keys.containsKey(key);
                call(
                        "POST",
                        "traders",
                        "name,keyHash," + limit + "\n" + trader + "," + key + "," + value + "\n",
                        refused ? 400 : 200);
                return refused
                        ? desk -> {}
                        : set("limit " + trader + " " + limit, value).andThen(desk -> {
                            if (!held) {
                                desk.revokeAll(trader);
                                desk.give(trader, key);
                            }
                        });
            }
            case 13 -> {
                String key = anyKey(trader, value);
                call(
                        "POST",
                        "traders/" + trader + "/keys",
                        "{'keyHash':'" + key + "'}",
                        plain.revoked.contains(key) ? 400 : 201);
                return desk -> desk.give(trader, key);
            }
            default -> {
                if (plain.keysOf(trader).isEmpty() || random.nextBoolean()) {
                    call("DELETE", "traders/" + trader + "/keys", "", 200);
                    return desk -> desk.revokeAll(trader);
                }
                String key = any(plain.keysOf(trader));
                call("DELETE", "traders/" + trader + "/keys/" + DeskJson.keyId(key), "", 200);
                return desk -> desk.revoke(key);
            }
        }
    }

    /** A new key, one that the trader holds, or one that has been revoked. */
    private String anyKey(String trader, String value) {
        List<String> keys = new ArrayList<>(plain.keysOf(trader));
        keys.addAll(plain.revoked);
        return keys.isEmpty() || random.nextBoolean() ? Keys.hash(value) : any(keys);
    }

    private void compare() {
        Desk desk = server.front.desk;
        for (String name : VENUES) {
            VenueTerms venue = desk.venue(name);
            assertCell("venue " + name + " messagesPerSec", venue.messagesPerSec());
            CONTRACTS.forEach(contract -> compare(desk.contract(contract), venue));
        }
        compare("desk", desk.limits());
        for (String name : TRADERS) {
            compare(name, desk.trader(name).limits());
            assertThat(desk.trader(name).keyHashes()).containsExactlyInAnyOrderElementsOf(plain.keysOf(name));
        }
        assertThat(desk.revokedKeys()).containsExactlyInAnyOrderElementsOf(plain.revoked);
    }

    private void compare(Contract contract, VenueTerms venue) {
        String listing = contract.name() + " " + venue.name();
        assertThat(contract.title()).isEqualTo(plain.cells.getOrDefault("title " + contract.name(), ""));
        assertThat(contract.symbolOn(venue.name())).isEqualTo(plain.cells.get("symbol " + listing));
        assertThat(contract.on(venue.name()).outcome() == Outcome.NO)
                .isEqualTo(plain.cells.containsKey("opposite " + listing + " is"));
        ListingTerms terms = contract.termsOn(venue.name());
        assertCell("terms " + listing + " minSize", Sizes.whole(terms.minSize()));
        List<FeeSchedule> expected = IntStream.rangeClosed(0, DAYS)
                .mapToObj(day -> {
                    List<Long> parts = PARTS.stream()
                            .map(part -> Long.valueOf(plain.fee(contract.name(), venue.name(), day, part)))
                            .toList();
                    return new FeeSchedule(
                            new FeeRates(0, 0, parts.get(0)),
                            new FeeRates(0, 0, parts.get(1)),
                            parts.get(2),
                            Rounding.UP);
                })
                .toList();
        for (int day = 0; day <= DAYS; day++) {
            ListingRules rules = ListingRules.of(venue, terms, todayMicros + day * DAY_MICROS + DAY_MICROS / 2);
            assertThat(rules.expectedFee()).as("%s on day %d", listing, day).isEqualTo(expected.get(day));
            assertThat(rules.possibleFees()).hasSameElementsAs(expected.subList(day, DAYS + 1));
        }
    }

    private void compare(String whose, Limits limits) {
        assertCell("limit " + whose + " orderSize", limits.orderContracts());
        assertCell("limit " + whose + " position", limits.positionContracts());
    }

    private void assertCell(String cell, long value) {
        assertThat(Long.toString(value)).as(cell).isEqualTo(plain.cells.getOrDefault(cell, "0"));
    }

    private void call(String method, String path, String body, int status) {
        HttpResponse<String> answer = server.call(method, "/v1/admin/" + path, OPERATOR, body.replace('\'', '"'));
        assertThat(answer.statusCode())
                .as("%s %s: %s", path, body, answer.body())
                .isEqualTo(status);
    }

    private String start(int day) {
        return Words.time(todayMicros + day * DAY_MICROS);
    }

    private static Consumer<PlainDesk> set(String cell, String value) {
        return desk -> desk.cells.put(cell, value);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
