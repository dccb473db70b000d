package io.crossvenue.fix;

/** The FIX tags of the session layer, the venues' dialect and the traders' FIX 4.4. */
public final class Tag {
    public static final int ACCOUNT = 1;
    public static final int AVG_PX = 6;
    public static final int BEGIN_SEQ_NO = 7;
    public static final int CL_ORD_ID = 11;
    public static final int COMMISSION = 12;
    public static final int COMM_TYPE = 13;
    public static final int CUM_QTY = 14;
    public static final int END_SEQ_NO = 16;
    public static final int EXEC_ID = 17;
    public static final int EXEC_INST = 18;
    public static final int EXEC_REF_ID = 19;
    public static final int LAST_MKT = 30;
    public static final int LAST_PX = 31;
    public static final int LAST_QTY = 32;
    public static final int MSG_SEQ_NUM = 34;
    public static final int MSG_TYPE = 35;
    public static final int NEW_SEQ_NO = 36;
    public static final int ORDER_ID = 37;
    public static final int ORDER_QTY = 38;
    public static final int ORD_STATUS = 39;
    public static final int ORD_TYPE = 40;
    public static final int ORIG_CL_ORD_ID = 41;
    public static final int POSS_DUP_FLAG = 43;
    public static final int PRICE = 44;
    public static final int REF_SEQ_NUM = 45;
    public static final int SENDER_COMP_ID = 49;
    public static final int SENDER_SUB_ID = 50;
    public static final int SENDING_TIME = 52;
    public static final int SIDE = 54;
    public static final int SYMBOL = 55;
    public static final int TARGET_COMP_ID = 56;
    public static final int TARGET_SUB_ID = 57;
    public static final int TEXT = 58;
    public static final int LINES_OF_TEXT = 33;
    public static final int HEADLINE = 148;
    public static final int TIME_IN_FORCE = 59;
    public static final int TRANSACT_TIME = 60;
    public static final int VALID_UNTIL_TIME = 62;
    public static final int TRADE_DATE = 75;
    public static final int POSITION_EFFECT = 77;
    public static final int RAW_DATA_LENGTH = 95;
    public static final int RAW_DATA = 96;
    public static final int POSS_RESEND = 97;
    public static final int ENCRYPT_METHOD = 98;
    public static final int STOP_PX = 99;
    public static final int EX_DESTINATION = 100;
    public static final int CXL_REJ_REASON = 102;
    public static final int ORD_REJ_REASON = 103;
    public static final int HEART_BT_INT = 108;
    public static final int MAX_FLOOR = 111;
    public static final int TEST_REQ_ID = 112;
    public static final int ON_BEHALF_OF_COMP_ID = 115;
    public static final int ON_BEHALF_OF_SUB_ID = 116;
    public static final int ORIG_SENDING_TIME = 122;
    public static final int GAP_FILL_FLAG = 123;
    public static final int EXPIRE_TIME = 126;
    public static final int DELIVER_TO_COMP_ID = 128;
    public static final int DELIVER_TO_SUB_ID = 129;
    public static final int RESET_SEQ_NUM_FLAG = 141;
    public static final int SENDER_LOCATION_ID = 142;
    public static final int TARGET_LOCATION_ID = 143;
    public static final int ON_BEHALF_OF_LOCATION_ID = 144;
    public static final int DELIVER_TO_LOCATION_ID = 145;
    public static final int EXEC_TYPE = 150;
    public static final int LEAVES_QTY = 151;
    public static final int CASH_ORDER_QTY = 152;
    public static final int SECONDARY_ORDER_ID = 198;
    public static final int SUBSCRIPTION_REQUEST_TYPE = 263;
    public static final int REF_TAG_ID = 371;
    public static final int REF_MSG_TYPE = 372;
    public static final int SESSION_REJECT_REASON = 373;
    public static final int EXEC_RESTATEMENT_REASON = 378;
    public static final int BUSINESS_REJECT_REF_ID = 379;
    public static final int BUSINESS_REJECT_REASON = 380;
    public static final int NO_MSG_TYPES = 384;
    public static final int MSG_DIRECTION = 385;
    public static final int CXL_REJ_RESPONSE_TO = 434;
    public static final int PARTY_ID_SOURCE = 447;
    public static final int PARTY_ID = 448;
    public static final int PARTY_ROLE = 452;
    public static final int NO_PARTY_IDS = 453;
    public static final int TRADE_REPORT_TRANS_TYPE = 487;
    public static final int SECONDARY_EXEC_ID = 527;
    public static final int MASS_CANCEL_REQUEST_TYPE = 530;
    public static final int MASS_CANCEL_RESPONSE = 531;
    public static final int MASS_CANCEL_REJECT_REASON = 532;
    public static final int NO_SIDES = 552;
    public static final int USERNAME = 553;
    public static final int PASSWORD = 554;
    public static final int TRADE_REQUEST_ID = 568;
    public static final int TRADE_REQUEST_TYPE = 569;
    public static final int PREVIOUSLY_REPORTED = 570;
    public static final int TRADE_REPORT_ID = 571;
    public static final int TRADE_REPORT_REF_ID = 572;
    public static final int NO_DATES = 580;
    public static final int MASS_STATUS_REQ_ID = 584;
    public static final int MASS_STATUS_REQ_TYPE = 585;
    public static final int TOT_NUM_TRADE_REPORTS = 748;
    public static final int TRADE_REQUEST_RESULT = 749;
    public static final int TRADE_REQUEST_STATUS = 750;
    public static final int SECURITY_SUB_TYPE = 762;
    public static final int LAST_UPDATE_TIME = 779;
    public static final int MESSAGE_ENCODING = 347;
    public static final int NEXT_EXPECTED_MSG_SEQ_NUM = 789;
    public static final int ORD_STATUS_REQ_ID = 790;
    public static final int TARGET_STRATEGY_PARAMETERS = 848;
    public static final int LAST_LIQUIDITY_IND = 851;
    public static final int TOT_NUM_REPORTS = 911;
    public static final int LAST_RPT_REQUESTED = 912;
    public static final int DEFAULT_APPL_VER_ID = 1137;
    public static final int NO_FILLS = 1362;
    public static final int FILL_EXEC_ID = 1363;
    public static final int FILL_PX = 1364;
    public static final int FILL_QTY = 1365;
    public static final int FILL_LIQUIDITY_IND = 1443;
    /** User-defined: the standard group of fills has no fee. */
    public static final int FILL_FEE = 20001;

    /** User-defined: a mass status request also wants the orders that ended at this time or later. */
    public static final int ENDED_SINCE = 20002;

    /** User-defined: where a page of orders, of corrections or of one order's fills starts. */
    public static final int PAGE_CURSOR = 20003;

    /** User-defined: when a fill traded. */
    public static final int FILL_TIME = 20011;

    /** User-defined: what ExecType would say of an entry in the group of fills. */
    public static final int FILL_EXEC_TYPE = 20012;

    /** User-defined: the ExecID of a bust or a price correction in the group of fills. */
    public static final int CORRECTION_ID = 20013;

    /** User-defined: when a fill was busted or corrected. */
    public static final int CORRECTION_TIME = 20014;

    /** In a venue's Logon: it takes expiries that are multiples of this many microseconds. */
    public static final int EXPIRY_STEP = 20015;

    /** In a venue's Logon: an immediate order may have an expiry too, and is rejected if it arrives after that. */
    public static final int EXPIRES_IMMEDIATE = 20016;

    /** On a venue's Logon: orders of different accounts trade with each other. */
    public static final int ACCOUNTS_APART = 20017;

    /** On a mass status request, Y asks for an entry for each fill. A venue's Logon offers that with Y. */
    public static final int LIST_OF_FILLS = 20030;

    /** User-defined, from traders: for how many milliseconds an immediate order is worked. */
    public static final int WORK_FOR_MS = 20100;

    /** Our own, in a Logon. */
    public static final int LEASE_TTL_MS = 20101;

    /** User-defined, from traders: how much more a contract an order may pay to save time. */
    public static final int PAY_FOR_SPEED = 20110;

    /** User-defined, from traders: the milliseconds between an order's slices. */
    public static final int SLICE_MS = 20120;

    private Tag() {}
}
