package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.TestServer.ORDER;
import static io.crossvenue.api.http.TestServer.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Terms;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadInputTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    @BeforeEach
    void forgetEarlierOrders() {
        SERVER.front.submitted.clear();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bob/keys/", "bob/keys//", "bob/keys/.", "bob/keys/%2E", "bob/keys/x/..", "/bob/keys"})
    void aPathWithAnEmptyPartIsNoOtherPath(String rest) {
        assertThat(SERVER.call("DELETE", "/v1/admin/traders/" + rest, ScriptedFront.OPERATOR, "")
                        .statusCode())
                .isEqualTo(404);
        assertThat(SERVER.front.desk.trader("bob").keyHashes()).isNotEmpty();
    }

    @Test
    void onlyAKnownRoleCanBeGiven() throws IOException {
        assertProblem(
                SERVER.call("PUT", "/v1/admin/traders/bob", ScriptedFront.OPERATOR, "{\"role\":\"boss\"}"),
                400,
                "role must be one of trader, operator, auditor, broker, not");
    }

    @Test
    void noChangeIgnoresAQueryOrABody() throws IOException {
        json(SERVER.get("/v1/openapi.json", null))
                .path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((verb, call) -> {
                    String method = verb.toUpperCase(Locale.ROOT);
                    String url = path.replaceAll("\\{.*?}", "x");
                    if (!method.equals("GET")) {
                        assertThat(SERVER.call(method, url + "?outcome=no", ScriptedFront.OPERATOR, ORDER)
                                        .body())
                                .as(path)
                                .contains(
                                        method.equals("DELETE") && path.equals("/v1/orders")
                                                ? "takes no body"
                                                : "takes no parameters");
                    }
                    if (!method.equals("GET") && !call.has("requestBody")) {
                        assertThat(SERVER.call(method, url, ScriptedFront.OPERATOR, "{\"size\":1}")
                                        .body())
                                .as(path)
                                .contains("takes no body");
                    }
                }));
        assertThat(SERVER.front.submitted).isEmpty();
        assertThat(SERVER.call("DELETE", "/v1/orders/K1", ALICE, " { } ").statusCode())
                .isEqualTo(202);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            100      | "100"                                      | size must be a number, not a string
            100      | 0                                          | size must be from 0.01
            100      | 1.505                                      | size may have at most 2 decimals
            100      | 10000001                                   | size must be from 0.01 to 10000000
            100      | 18446744073709551716                       | size must be from 0.01
            100      | 1e999999999                                | size is out of range
            100      | null                                       | size is required
            100      | 100,"size":5                               | Duplicate field 'size'
            100      | 100,"amount":"20"                          | give size or amount, not both
            100      | null,"amount":"-1"                         | amount must be from 0.01 to 10000000
            100      | null,"amount":"0.0100001"                  | amount may have at most 6 decimals
            100      | null,"amount":"$20"                        | amount
            100      | 100,"account":7                            | account must be a string
            100      | 100,"account":"a\\u0001b"                  | account must be text without control characters
            100      | 100,"sise":5                               | unknown field 'sise'
            100      | [[[[[[[[[1]]]]]]]]]                        | nested more than 8 deep
            "0.53"   | "0"                                        | limit must be above 0 and at most 1 for a buy
            "0.53"   | "1.0001"                                   | limit must be from 0 to 1
            "0.53"   | -0.5                                       | limit must be from 0 to 1
            "0.53"   | 0.530000000000000000001                    | limit may have at most 4 decimals
            "0.53"   | 1e-999999999                               | limit is out of range
            "0.53"   | 1e-99999999999                             | not valid JSON
            "0.53"   | "53 cents"                                 | limit must be a decimal
            "0.53"   | true                                       | limit must be a decimal
            "0.53"   | NaN                                        | not valid JSON
            "buy"    | "BUY"                                      | side must be one of buy, sell
            "C0"     | 7                                          | contract must be a string
            "C0"     | "C0\\ud83d"                               | contract is not valid Unicode
            "a"      | ""                                         | clientOrderId must have 1 to 64
            "a"      | "a\\u0001b"                                | clientOrderId must be text without control characters
            "ioc"    | "gtd"                                      | expireAt is required for gtd
            "ioc"    | "gtd","expireAt":"tomorrow"                | expireAt must be an RFC 3339 time
            "ioc"    | "gtd","expireAt":"1970-01-01T00:00:00Z"    | expireAt is too far in the past
            "ioc"    | "gtd","expireAt":"+999999-01-01T00:00:00Z" | expireAt is too far in the future
            "ioc"    | "ioc","expireAt":"2099-01-01T00:00:00Z"    | expireAt is only for gtd
            "ioc"}   | "ioc"} {}                                  | nothing after it
            "ioc"}   | "ioc"                                      | not valid JSON
            """)
    void aBadOrderIsRefusedWithItsCauseAndGoesNoFurther(String good, String bad, String cause) throws IOException {
        assertProblem(SERVER.call("POST", "/v1/orders", ALICE, ORDER.replace(good, bad)), 400, cause);
        assertThat(SERVER.front.submitted).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "null", "7"})
    void aBodyMustBeAnObject(String body) throws IOException {
        assertProblem(SERVER.call("POST", "/v1/orders", ALICE, body), 400, "the body must be a JSON object");
    }

    @Test
    void aSettlementWithAFeeThatCouldOverflowATotalIsRefused() throws IOException {
        String body = "{\"note\":\"n\",\"fills\":[{\"execId\":\"e\",\"price\":0.5,\"size\":1,\"fee\":999999999999}]}";

        assertProblem(
                SERVER.call("POST", "/v1/admin/children/K1-1/settlement", ScriptedFront.OPERATOR, body),
                400,
                "fee must be within 1000 dollars");
    }

    @Test
    void anOversizedBodyIsRefusedEvenIfItIsAGoodOrder() throws IOException {
        assertProblem(SERVER.call("POST", "/v1/orders", ALICE, ORDER + " ".repeat(5 << 20)), 413, "65536 bytes");
        assertThat(SERVER.front.submitted).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0029", "\"0.0029\"", "29e-4", "0.00290000000000000000000"})
    void aPriceIsReadExactlyHoweverItIsWritten(String limit) {
        assertThat(SERVER.call("POST", "/v1/orders", ALICE, ORDER.replace("\"0.53\"", limit))
                        .statusCode())
                .isEqualTo(201);
        assertThat(SERVER.front.submitted).extracting(Terms::limit).containsExactly(29);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET | /v1/orders?limit=1001        | 400 | limit must be a whole number from 1 to 1000
            GET | /v1/orders?limit=1&limit=2   | 400 | limit is given more than once
            GET | /v1/orders?cursor=!          | 400 | cursor is not one
            GET | /v1/orders?contract=C9       | 400 | unknown contract 'C9'
            GET | /v1/books/C0?outcom=no       | 400 | unknown parameter
            GET | /v1/books/C9                 | 404 | unknown contract
            GET | /v1/fills?from=monday        | 400 | from must be an RFC 3339 time
            GET | /v1/stream                   | 400 | is a WebSocket
            GET | /v2/orders                   | 404 | nothing at this path
            DELETE | /v1/orders?outcome=no       | 400 | unknown parameter 'outcome'
            DELETE | /v1/orders?contract=        | 400 | must have a name and a value
            DELETE | /v1/orders?side=buy&account | 400 | must have a name and a value
            DELETE | /v1/orders?&                | 400 | must have a name and a value
            DELETE | /v1/orders?side=yes         | 400 | side must be one of buy, sell
            DELETE | /v1/orders?side=buy&side=buy | 400 | more than once
            DELETE | /v1/orders?clientOrderId=a  | 400 | only with its contract
            DELETE | /v1/orders?contract=C0&clientOrderId=a&side=buy | 400 | takes no side
            DELETE | /v1/orders/                 | 404 | empty
            GET | /%2e%2e/openapi.json         | 404 | nothing at this path
            PUT | /v1/orders                   | 405 | does not take this method
            """)
    void aBadUrlIsRefusedWithItsCause(String method, String path, int status, String cause) throws IOException {
        assertProblem(SERVER.call(method, path, ALICE, ""), status, cause);
    }

    /** A script's unset variable, or an id that it did not escape, leaves these. They must not cancel more than was meant. */
    @ParameterizedTest
    @ValueSource(strings = {"", "account=#5", "contract=C0&clientOrderId=#5", "account=a#&side=buy"})
    void aCancelWithASlipInItsQueryIsRefused(String query) throws IOException {
        try (Socket socket = SERVER.raw("DELETE /v1/orders?" + query
                + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 400");
        }
    }

    /** Each would be read as some other account, which has no positions and no orders to cancel. */
    @ParameterizedTest
    @CsvSource({"M%FCller,400", "Müller,400", "M%C3ller,400", "M%C3%BCller,200", "%EF%BF%BD,200"})
    void aQueryMustBePercentEncodedUtf8(String account, int status) throws IOException {
        try (Socket socket = SERVER.raw("GET /v1/admin/adjustments?account=" + account
                + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + ScriptedFront.OPERATOR
                + "\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 " + status)
                    .contains(status == 400 ? "percent-encoded UTF-8" : "adjustments");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Sec-WebSocket-Version: 13", "Sec-WebSocket-Version: 99\r\nSec-WebSocket-Key: a"})
    void aBadHandshakeHasACodeToo(String headers) throws IOException {
        try (Socket socket =
                SERVER.raw("GET /v1/stream HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade, close\r\n"
                        + headers + "\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n")) {
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 400")
                    .contains("\"code\":\"invalid\"");
        }
    }

    @Test
    void anOverlongUrlIsRefused() throws IOException {
        assertProblem(SERVER.get("/v1/orders/" + "K".repeat(5_000), ALICE), 414, "4096 bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/orders/%zz", "/v1/orders?cursor=%zz"})
    void aBrokenEscapeIsTheClientsMistake(String path) throws IOException {
        try (Socket socket = SERVER.raw("GET " + path
                + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 400")
                    .contains("problem+json");
        }
    }

    private static void assertProblem(HttpResponse<String> answer, int status, String cause) throws IOException {
        assertThat(json(answer).path("detail").asText()).contains(cause);
        assertThat(answer.statusCode())
                .isEqualTo(status)
                .isEqualTo(json(answer).path("status").asInt());
        assertThat(answer.headers().firstValue("content-type")).hasValue("application/problem+json");
    }

    @ParameterizedTest
    @CsvSource({"/v1/me,GET", "/v1/orders/K1,'DELETE, GET, PATCH'", "/index.html,'GET, HEAD'"})
    void aWrongMethodIsToldTheRightOnes(String path, String allowed) {
        var answer = SERVER.call("PUT", path, ALICE, "");

        assertThat(answer.statusCode()).isEqualTo(405);
        assertThat(answer.headers().allValues("Allow")).containsExactly(allowed);
    }
}
