package io.crossvenue.api.http;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.config.DeskCsv;
import io.crossvenue.router.config.Keys;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Traders and their keys. A key leaves this class once, in the answer that issues it; only its hash goes on. */
final class TraderCalls {
    private final DeskEditor editor;

    TraderCalls(DeskEditor editor) {
        this.editor = editor;
    }

    static Trader named(Call call, Desk desk) {
        return DeskEditor.known("trader", call.path("trader"), desk::trader);
    }

    static Answer answer(Call call, Desk desk) {
        return Answer.ok(named(call, desk), DeskJson::trader);
    }

    CompletableFuture<Answer> me(Call call) {
        return Answer.ok(call.trader(), DeskJson.me(editor.desk())).now();
    }

    CompletableFuture<Answer> list(Call call) {
        Collection<Trader> all = editor.desk().traders();
        return call.offLoop(() -> Answer.ok(all, (out, traders) -> out.list("traders", traders, DeskJson::trader)));
    }

    CompletableFuture<Answer> put(Call call) {
        boolean operator = call.body("role").choice("role", DeskJson.Role.class) == DeskJson.Role.OPERATOR;
        Trader old = editor.desk().trader(call.path("trader"));
        Trader trader = new Trader(call.path("trader"), operator, List.of(), old == null ? Limits.UNSET : old.limits());
        return editor.amend(call, editor.desk(), new DeskChange.PutTraders(List.of(trader)))
                .thenApply(desk -> answer(call, desk));
    }

    CompletableFuture<Answer> upload(Call call) {
        return new Upload<Trader>(editor, call, DeskChange.PutTraders::new)
                .save(DeskCsv::traders, TraderCalls::unchanged);
    }

    CompletableFuture<Answer> issueKey(Call call) {
        String trader = call.path("trader");
        String key = Keys.newKey();
        String hash = Keys.hash(key);
        return editor.change(call, new DeskChange.AddKey(trader, hash))
                .thenApply(desk -> Answer.json(
                        201,
                        key,
                        (out, issued) -> out.text("trader", trader)
                                .text("keyId", DeskJson.keyId(hash))
                                .text("key", issued)));
    }

    CompletableFuture<Answer> revokeAllKeys(Call call) {
        return change(call, new DeskChange.RevokeKey(call.path("trader"), ""));
    }

    /** A key that was revoked before is still found, so that the call can be repeated after a 504. */
    CompletableFuture<Answer> revokeKey(Call call) {
        Trader trader = named(call, editor.desk());
        Stream<String> revoked = editor.desk().history().stream()
                .map(revision -> revision.change() instanceof DeskChange.RevokeKey past
                                && past.trader().equals(trader.name())
                        ? past.keyHash()
                        : "")
                .filter(hash -> !hash.isEmpty());
        String hash = Stream.concat(trader.keyHashes().stream(), revoked)
                .filter(candidate -> DeskJson.keyId(candidate).equals(call.path("keyId")))
                .findFirst()
                .orElseThrow(() -> new Problem(404, trader.name() + " has no key with this keyId"));
        return change(call, new DeskChange.RevokeKey(trader.name(), hash));
    }

    private CompletableFuture<Answer> change(Call call, DeskChange change) {
        return editor.change(call, change).thenApply(desk -> answer(call, desk));
    }

    /** A row with no keys keeps those that its trader has. */
    private static boolean unchanged(Desk desk, Trader row) {
        Trader old = desk.trader(row.name());
        return old != null
                && old.operator() == row.operator()
                && old.limits().equals(row.limits())
                && (row.keyHashes().isEmpty() || row.keyHashes().equals(old.keyHashes()));
    }
}
