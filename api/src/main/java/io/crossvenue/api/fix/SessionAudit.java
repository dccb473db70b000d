package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.audit.Scrubber;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;
import io.crossvenue.router.front.Front;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Puts one FIX connection's changes in the audit trail, and from the first of them on, the messages that may answer one. */
final class SessionAudit {
    private static final String CHANGES = "DFGq";
    private static final String ANSWERS = "389jr";
    private static final int NEW_PASSWORD = 925;
    private static final String TEXT_FIELD = "\1" + Tag.TEXT + "=";
    private static final Pattern QUOTATION = Pattern.compile("(?<!\\w)'(?:.*'|.*)", Pattern.DOTALL);

    /** A Text is cut between characters, which have up to four bytes. */
    private static final int FULL_TEXT_BYTES = AcceptorSession.SETTINGS.fieldBytesMax() - 3;

    private final ApiThread apiThread;
    private final String address;
    private final String key;
    private final String keyHash;
    private boolean anyChange;

    /** Whose the key is at this desk, which an idle session must not keep alive. */
    private String sender = "";

    private WeakReference<Desk> senderAt = new WeakReference<>(Desk.EMPTY);

    SessionAudit(ApiThread apiThread, String address, String key, String keyHash) {
        this.apiThread = apiThread;
        this.address = address;
        this.key = key;
        this.keyHash = keyHash;
    }

    void received(FixFields message) {
        if (CHANGES.indexOf(message.type()) >= 0) {
            anyChange = true;
            FixFields kept = message.copy();
            add(
                    "fix-request",
                    kept.length(),
                    (out, scrub) -> out.text("terms", shown(scrubbed(text(kept), false, scrub))));
        }
    }

    void sent(String type, byte[] fields) {
        if (anyChange && ANSWERS.contains(type)) {
            add("fix-answer", fields.length, (out, scrub) -> out.text("answer", answer(type, fields, scrub)));
        }
    }

    private void add(String event, int bytes, AuditEntry.Details details) {
        Front front = apiThread.front();
        Desk desk = front.desk();
        if (!senderAt.refersTo(desk)) {
            sender = AuditEntry.senderOf(keyHash, desk);
            senderAt = new WeakReference<>(desk);
        }
        apiThread
                .audit()
                .add(new AuditEntry(front.clockMicros(), event, desk, keyHash, sender, key, address, bytes, details));
    }

    private static String scrubbed(String message, boolean ours, Scrubber scrub) {
        return scrub.apply(message, PastedText.of(message, ours));
    }

    /** It follows the scrubbing, since a key may hold a bar. */
    private static String shown(String fields) {
        return fields.replace('\1', '|');
    }

    private static String text(FixFields message) {
        StringBuilder text = new StringBuilder(message.length());
        for (int position = 0; position < message.size(); position++) {
            int tag = message.tagAt(position);
            if (tag != Tag.PASSWORD && tag != NEW_PASSWORD && tag != Tag.RAW_DATA) {
                text.append(tag).append('=').append(message.valueAt(position)).append('\1');
            }
        }
        return text.toString();
    }

    /**
     * No hash finds a part of a key. A Text can have one where it quotes a part of a field, or where it was cut to fit. So it loses what
     * it quotes, which the request's line has, and its last word if it is full.
     */
    private static String answer(String type, byte[] fields, Scrubber scrub) {
        String message = "35=" + type + "\1" + new String(fields, StandardCharsets.UTF_8);
        String scrubbed = scrubbed(message, true, scrub);
        List<String> texts = textsOf(scrubbed);
        boolean full = !texts.isEmpty()
                && fields.length >= FULL_TEXT_BYTES
                && textsOf("\1" + new String(fields, StandardCharsets.ISO_8859_1)).stream()
                        .anyMatch(text -> text.length() >= FULL_TEXT_BYTES);
        for (String text : texts) {
            if (full || text.indexOf('\'') >= 0) {
                String whole = full ? text.substring(0, text.lastIndexOf(' ') + 1) + "..." : text;
                scrubbed = scrubbed.replace(
                        TEXT_FIELD + text, TEXT_FIELD + QUOTATION.matcher(whole).replaceFirst("'...'"));
            }
        }
        return shown(scrubbed);
    }

    private static List<String> textsOf(String answer) {
        List<String> texts = new ArrayList<>();
        for (int at = answer.indexOf(TEXT_FIELD); at >= 0; at = answer.indexOf(TEXT_FIELD, at + 1)) {
            int end = answer.indexOf('\1', at + 1);
            texts.add(answer.substring(at + TEXT_FIELD.length(), end < 0 ? answer.length() : end));
        }
        return texts;
    }
}
