package io.crossvenue.api.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.lang.ref.WeakReference;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class KeyScrubberTest {
    private static final String SHORT = "the-trading-desks-key";
    private static final String LONG = SHORT + "&its-longer-twin";
    private static final Desk DESK = Desk.of(new DeskChange.PutTraders(List.of(new Trader(
            "ann", Role.TRADER, Stream.of(SHORT, LONG).map(Keys::hash).toList(), Limits.UNSET))));

    private boolean late;
    private final KeyScrubber keys = new KeyScrubber(() -> late);

    @Test
    void itDoesNotKeepAKeyThatItHides() {
        WeakReference<String> used = useACopyOf(SHORT);
        System.gc();

        assertThat(used.get()).isNull();
        assertThat(keys.scrub("a" + SHORT + "z", DESK)).isEqualTo("a[a key]z");
    }

    @Test
    void aWordThatWasHarmlessIsHiddenOnceItHoldsAKeyAndEveryTimeAfter() {
        String text = "a" + SHORT + "z";

        assertThat(keys.scrub(text, Desk.EMPTY)).isEqualTo(text);
        assertThat(keys.scrub(text + " " + text, DESK)).isEqualTo("a[a key]z a[a key]z");
        assertThat(keys.scrub(text, DESK)).isEqualTo("a[a key]z");
    }

    @Test
    void aKeyThatBeginsWithAnotherIsHiddenWholeOrCutShort() {
        keys.noteUse(SHORT, DESK);
        keys.noteUse(LONG, DESK);

        assertThat(keys.scrub("a" + LONG + "z", DESK)).isEqualTo("a[a key]z");
        assertThat(keys.scrub("\"a" + SHORT + "&its-lo\",\"size\":5", DESK)).isEqualTo("\"a[a key]\",\"size\":5");
    }

    @Test
    void aKeyRightBehindOneThatIsCutShortIsHiddenToo() {
        keys.noteUse(SHORT, DESK);

        assertThat(keys.scrub("a" + SHORT.substring(0, 17) + SHORT + "z", DESK)).isEqualTo("a[a key]z");
    }

    @Test
    void aTextWithTooManyPossibleKeysToTryLosesThemAndKeepsItsShortValues() {
        assertThat(keys.scrub("{\"account\":\"" + "%41,".repeat(15_000) + "\",\"size\":5}", DESK))
                .hasSizeLessThan(31_000)
                .endsWith("[a key]\",\"size\":5}");
    }

    @Test
    void aLateSearchKeepsOrdinaryRequestsWholeAndStillLetsNoKeyThrough() {
        String id = "{\"clientOrderId\":\"0f8fad5b-d9cb-469f-a165-70867728950e\"},";
        String batch = "{\"cancel\":[" + id.repeat(100) + "]}";
        String order = "{\"clientOrderId\":\"%s\",\"account\":\"%<s\",\"leaseId\":\"%<s\"}".formatted("x".repeat(64));
        late = true;

        assertThat(keys.scrub(batch, DESK)).isEqualTo(batch);
        assertThat(keys.scrub(order, DESK)).isEqualTo(order);
        assertThat(keys.scrub(("a" + SHORT + "z ").repeat(2_000) + "x".repeat(5_000) + SHORT + " 5", DESK))
                .startsWith("a[a key]z ")
                .endsWith("z [a key] 5")
                .doesNotContain(SHORT);
    }

    /** A byte order mark keeps the body from passing for JSON, so the field's name ends the long word. */
    @Test
    void aNewKeyIsHiddenEvenIfItsFieldsNameIs() {
        String body = "\uFEFF{\"note\":\"%s\",\"key\": \"no-desk-knows-this-yet\"}";

        assertThat(keys.scrub(body.formatted("x".repeat(10_000)), DESK)).doesNotContain("no-desk");
        late = true;
        assertThat(keys.scrub(body.formatted("x".repeat(200)), DESK)).doesNotContain("no-desk");
    }

    @Test
    void anUnusedKeyIsHiddenWhicheverCharacterItHolds() {
        for (char odd = ' '; odd <= '~'; odd++) {
            String key = "q8ZfK2mXw7" + odd + "Lp4vT9cB1n";
            Desk desk = Desk.of(new DeskChange.PutTraders(
                    List.of(new Trader("bob", Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET))));
            String inJson = key.replace("\\", "\\\\").replace("\"", "\\\"");

            assertThat(keys.scrub("{\"account\":\"" + inJson + "\"}", desk)).isEqualTo("{\"account\":\"[a key]\"}");
            assertThat(keys.scrub("not '" + inJson + "'", desk)).isEqualTo("not '[a key]'");
            assertThat(keys.scrub("?account=" + URLEncoder.encode(key, StandardCharsets.UTF_8) + "&side=buy", desk))
                    .isEqualTo("?account=[a key]&side=buy");
        }
    }

    @Test
    void anUnusedKeyIsHiddenHoweverOftenItIsEscaped() {
        String key = "q8Zf/K2mX+a\"7=wTb1c9dE";
        Desk desk = Desk.of(new DeskChange.PutTraders(
                List.of(new Trader("bob", Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET))));
        for (String inner : List.of(key, key.replace("\"", "\\\""))) {
            String spelt = inner;
            for (int times = 1; times <= 20; times++) {
                spelt = URLEncoder.encode(spelt, StandardCharsets.UTF_8);
                String kept = keys.scrub("?account=" + spelt + "&side=buy", desk);
                assertThat(kept).as("%s times", times).isIn("?account=[a key]&side=buy", "[a key]");
                assertThat(kept.contains("side") || times > 3)
                        .as("the rest of %s", kept)
                        .isTrue();
            }
        }
    }

    @Test
    void anUnusedKeyIsHiddenBesideASpaceHoweverThatIsSpeltAndInUtf16() {
        for (String space : List.of("%0D", "%0a", "%09", "%20", "+", "\\n", "\\r", "\\t", "\\u000A")) {
            assertThat(keys.scrub("made with" + space + SHORT + space, DESK))
                    .isEqualTo("made with" + space + "[a key]" + space);
        }
        assertThat(keys.scrub(String.join("\0", SHORT.split("")), DESK)).isEqualTo("[a key]");
    }

    @Test
    void aFixFieldThatLooksLikeJsonHidesNoOtherField() {
        for (String account : List.of("\"key\":\"", "\"key\":\"\\")) {
            assertThat(keys.scrub("1=" + account + "\00138=77\001", DESK)).endsWith("\00138=77\001");
        }
    }

    @Test
    void aFullBatchOfIdsWithManySeparatorsIsKeptWhole() {
        String batch =
                "{\"orderId\":\"NWWY00BFUGP4Z2PM8XOS4GG\",\"amendId\":\"desk1/quoter:C0:yes:bid:2027-01-09T13:20:54.123Z:7\",\"size\":5},"
                        .repeat(100);

        String cancels = "{\"requests\":[" + ("{\"clientOrderId\":\"" + "a:".repeat(32) + "\"},").repeat(100) + "]}";
        String cancelAll =
                "/v1/orders?contract=" + "c".repeat(64) + "&account=" + "a".repeat(64) + "&leaseId=" + "b".repeat(64);

        assertThat(List.of(batch, cancels, cancelAll))
                .allMatch(text -> keys.scrub(text, DESK).equals(text));
    }

    /** The longest symbols, notes and ids, as encoders spell them, and as many as a request has room for. */
    static Stream<String> longestTexts() {
        String symbol = "{\"venue\":\"V0\",\"symbol\":\"" + "S".repeat(254) + "\"},";
        Stream<String> batches = Stream.of("a", "\\u00e9", "\\u003c", "\\\"")
                .map(character -> "{\"clientOrderId\":\"" + character.repeat(64) + "\"},")
                .map(cancel -> "{\"cancel\":[" + cancel.repeat((64 << 10) / cancel.length()) + "]}");
        return Stream.concat(
                batches,
                Stream.of(
                        "{\"listings\":[" + symbol.repeat(64) + "]}",
                        "{\"note\":\"" + "%41\\/".repeat(125) + "\"}",
                        "/v1/orders?account=" + "%E6%97%A5".repeat(64) + "&clientOrderId=" + "%E6%97%A5".repeat(64),
                        "35=D\00158=" + "x".repeat(4_000) + "\1",
                        "[" + "{\"clientOrderId\":\"a\\/b\",\"size\":5},".repeat(1_800) + "]"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("longestTexts")
    void aTextWithinTheLimitsIsKeptWholeAndAKeyAtItsEndIsFound(String text) {
        assertThat(keys.scrub(text + " a" + SHORT + "z", DESK)).isEqualTo(text + " a[a key]z");
    }

    @Test
    void aRandomKeyThatIsAWholeJsonStringIsHidden() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            String key = random.ints(Keys.LENGTH_MAX, '!', '~' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            Desk desk = Desk.of(new DeskChange.PutTraders(
                    List.of(new Trader("bob", Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET))));

            assertThat(keys.scrub('"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"', desk))
                    .isEqualTo("\"[a key]\"");
        }
    }

    @Test
    void anUnusedKeyIsHiddenInsideALongerWordOfAnyRequest() {
        Random random = new Random(2);
        for (int length = Keys.LENGTH_MIN; length <= Keys.LENGTH_MAX; length++) {
            String key = random.ints(length, '!', '~' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            Desk desk = Desk.of(new DeskChange.PutTraders(
                    List.of(new Trader("bob", Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET))));
            String inJson = key.replace("\\", "\\\\").replace("\"", "\\\"");
            String inUrl = URLEncoder.encode(key, StandardCharsets.UTF_8);

            assertThat(keys.scrub("{\"account\":\"for a" + inJson + "z, please\"}", desk))
                    .isEqualTo("{\"account\":\"for a[a key]z, please\"}");
            assertThat(keys.scrub("1=a" + key + "z\00138=7\1", desk)).isEqualTo("1=a[a key]z\00138=7\1");
            assertThat(keys.scrub("/a" + inUrl + "z", desk)).isEqualTo("/a[a key]z");
        }
    }

    private WeakReference<String> useACopyOf(String key) {
        String copy = String.valueOf(key.toCharArray());
        keys.noteUse(copy, DESK);
        return new WeakReference<>(copy);
    }
}
