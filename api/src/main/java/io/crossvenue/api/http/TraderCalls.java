package io.crossvenue.api.http;

import io.crossvenue.api.http.Problem.HttpCode;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.Words;
import io.crossvenue.config.DeskCsv;
import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Traders and their keys. A key leaves this class once, in the answer that issues it; only its hash goes on. */
final class TraderCalls {
    private final DeskEditor editor;

    TraderCalls(DeskEditor editor) {
        this.editor = editor;
    }

    static Trader named(HttpCall call, Desk desk) {
        return DeskEditor.known("trader", call.path("trader"), desk::trader);
    }

    static HttpAnswer answer(HttpCall call, Desk desk) {
        return HttpAnswer.ok(named(call, desk), DeskJson::trader);
    }

    CompletableFuture<HttpAnswer> me(HttpCall call) {
        return HttpAnswer.ok(call.trader(), DeskJson.me(editor.desk())).now();
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        Collection<Trader> all = editor.desk().traders();
        return call.offLoop(() -> HttpAnswer.ok(all, (out, traders) -> out.list("traders", traders, DeskJson::trader)));
    }

    CompletableFuture<HttpAnswer> put(HttpCall call) {
        JsonFields body = call.body("role", "payForSpeed");
        Trader old = editor.desk().trader(call.path("trader"));
        Trader trader = old == null
                ? new Trader(call.path("trader"), Role.TRADER, List.of(), Limits.UNSET)
                : old.withKeyHashes(List.of());
        if (body.has("role")) {
            trader = trader.with(Words.choice("role", body.text("role"), Role.class));
        }
        if (body.has("payForSpeed")) {
            trader = trader.withPayForSpeed(body.limit("payForSpeed"));
        }
        Desk basis = editor.desk();
        List<Trader> rows = List.of(trader);
        return editor.checkRoles(basis, rows)
                .thenCompose(fit -> editor.amend(call, basis, new DeskChange.PutTraders(rows)))
                .thenApply(desk -> answer(call, desk));
    }

    CompletableFuture<HttpAnswer> upload(HttpCall call) {
        Desk desk = editor.desk();
        String operator = call.trader().name();
        return new Upload<Trader>(editor, call, DeskChange.PutTraders::new, (in, row) -> in.trader(row.name()))
                .save(
                        csv -> DeskCsv.traders(csv, desk),
                        TraderCalls::unchanged,
                        changed -> List.of(ownLast(operator, changed)),
                        changed -> editor.checkRoles(desk, changed));
    }

    /** No step is saved after one that takes the operator's own key or role. */
    private static List<Trader> ownLast(String operator, List<Trader> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> row.name().equals(operator)))
                .toList();
    }

    /** A caller that makes the key itself, and sends its hash, can repeat the call without making a second key. */
    CompletableFuture<HttpAnswer> issueKey(HttpCall call) {
        String trader = call.path("trader");
        if (!call.keyValidIn(editor.desk())) {
            requireOperator(trader);
        }
        JsonFields body = call.bytes().length == 0 ? null : call.body("keyHash");
        String given = (body != null && body.has("keyHash")) ? Keys.checkedHash(body.text("keyHash")) : null;
        String key = given == null ? Keys.newKey() : "";
        String hash = given == null ? Keys.hash(key) : given;
        String keyId = DeskJson.keyId(hash);
        return editor.change(call, new DeskChange.AddKey(trader, hash))
                .thenApply(desk -> HttpAnswer.json(
                        201,
                        key,
                        (out, issued) ->
                                out.text("trader", trader).text("keyId", keyId).textIfAny("key", issued)))
                .exceptionally(failure -> {
                    if (given == null
                            && failure.getCause() instanceof Refusal refusal
                            && refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN) {
                        throw new Problem(
                                RefusalCode.OUTCOME_UNKNOWN,
                                refusal.detail() + "; key " + keyId + " may have been saved, so revoke it");
                    }
                    throw Problem.of(failure);
                });
    }

    /** The rescue key only lets an operator back in. All else is then done in that operator's name. */
    private void requireOperator(String name) {
        List<String> operators = editor.desk().traders().stream()
                .filter(Trader::operator)
                .map(Trader::name)
                .toList();
        if (!operators.contains(name)) {
            throw new Problem(
                    HttpCode.FORBIDDEN,
                    LocalRouter.RESCUE_KEY_FILE + " can issue a key only to an operator: "
                            + String.join(", ", operators));
        }
    }

    CompletableFuture<HttpAnswer> revokeAllKeys(HttpCall call) {
        return change(call, new DeskChange.RevokeKey(call.path("trader"), ""));
    }

    /** A key that was revoked before is still found, so that the call can be repeated after a 504. */
    CompletableFuture<HttpAnswer> revokeKey(HttpCall call) {
        Trader trader = named(call, editor.desk());
        String hash = Stream.concat(trader.keyHashes().stream(), editor.desk().revokedKeys())
                .filter(candidate -> DeskJson.keyId(candidate).equals(call.path("keyId")))
                .findFirst()
                .orElseThrow(() -> new Problem(RefusalCode.NOT_FOUND, trader.name() + " has no key with this keyId"));
        return change(call, new DeskChange.RevokeKey(trader.name(), hash));
    }

    private CompletableFuture<HttpAnswer> change(HttpCall call, DeskChange change) {
        return editor.change(call, change).thenApply(desk -> answer(call, desk));
    }

    /** A row with no keys keeps those that its trader has. */
    private static boolean unchanged(Desk desk, Trader row) {
        Trader old = desk.trader(row.name());
        return old != null && old.equals(row.keyHashes().isEmpty() ? row.withKeyHashes(old.keyHashes()) : row);
    }
}
