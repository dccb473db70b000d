package io.crossvenue.api.fix.report;

/** Where an order stands, in FIX's words. */
enum OrdStatus {
    NEW('0'),
    PARTIALLY_FILLED('1'),
    FILLED('2'),
    CANCELLED('4'),
    PENDING_CANCEL('6'),
    REJECTED('8'),
    SUSPENDED('9'),
    PENDING_NEW('A'),
    EXPIRED('C'),
    PENDING_REPLACE('E');

    final char code;

    OrdStatus(char code) {
        this.code = code;
    }
}
