package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Json;
import java.util.Map;

/** The operator's calls. Each returns once the cluster has confirmed it. */
record Operator(Caller caller) {
    record IssuedKey(String keyId, String key) {}

    Caller add(String name, String role) throws InterruptedException {
        change(Action.SET_UP, name, "PUT", "/traders/" + name, Map.of("role", role));
        return new Caller(caller.routers(), name, issueKey(name).key());
    }

    IssuedKey issueKey(String trader) throws InterruptedException {
        return Json.read(
                change(Action.SET_UP, trader, "POST", "/traders/" + trader + "/keys", Map.of()), IssuedKey.class);
    }

    void revoke(String trader, IssuedKey key) throws InterruptedException {
        // The repeat of a revocation that had been saved may find no such key, so any conclusive answer will do.
        caller.persist(new Request(
                Action.REVOKE, trader, "DELETE", "/v1/admin/traders/" + trader + "/keys/" + key.keyId(), null));
    }

    void limitSize(String trader, long size) throws InterruptedException {
        change(Action.SET_UP, trader, "PATCH", "/traders/" + trader + "/limits", Map.of("orderSize", size));
    }

    void setKillSwitch(String trader, boolean on) throws InterruptedException {
        change(
                on ? Action.KILL : Action.UNKILL,
                trader,
                "PUT",
                "/kills",
                Map.of("scope", "trader", "name", trader, "on", on));
    }

    private String change(Action action, String trader, String method, String path, Object body)
            throws InterruptedException {
        return caller.require(new Request(action, trader, method, "/v1/admin" + path, body))
                .body();
    }
}
