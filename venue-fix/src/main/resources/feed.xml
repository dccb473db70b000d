<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.crossvenue.venuefix.feed.sbe" id="70" version="1"
                   byteOrder="littleEndian"
                   description="A venue's book feed. On the socket, each message follows its length as an int32.">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="text">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <enum name="EntryKind" encodingType="uint8">
      <validValue name="BID">0</validValue>
      <validValue name="ASK">1</validValue>
      <validValue name="OPEN" description="The book is now empty, and the symbol trades.">2</validValue>
      <validValue name="CLOSED" description="The book is now empty, for good.">3</validValue>
      <validValue name="UNLISTED" description="The venue does not trade the symbol.">4</validValue>
      <validValue name="FRACTIONAL_BID" description="As BID, with the size in hundredths of a contract.">5</validValue>
      <validValue name="FRACTIONAL_ASK" description="As ASK, with the size in hundredths of a contract.">6</validValue>
      <validValue name="RESOLVED" description="The price is what YES pays. It follows CLOSED, and a later one corrects it.">7</validValue>
    </enum>
    <composite name="Rates" description="One contract at price p costs quadratic * p * (1 - p) + notional * p + flat, each in millionths.">
      <type name="quadratic" primitiveType="int32"/>
      <type name="notional" primitiveType="int32"/>
      <type name="flat" primitiveType="int32"/>
    </composite>
    <enum name="Part" encodingType="uint8">
      <validValue name="MORE">0</validValue>
      <validValue name="LAST">1</validValue>
    </enum>
  </types>

  <sbe:message name="Subscribe" id="1" description="Desk to venue: asks for a snapshot of a symbol, then its changes.">
    <field name="key" id="1" type="int32" description="What the feed will call the symbol."/>
    <data name="symbol" id="2" type="text"/>
  </sbe:message>

  <sbe:message name="Batch" id="2" description="Venue to desk. A long batch takes several messages.">
    <field name="sequence" id="1" type="int64" description="Counts this connection's messages from 1."/>
    <field name="venueMicros" id="2" type="int64" description="In a last part: the books are now as of this time."/>
    <field name="part" id="3" type="Part"/>
    <field name="halted" id="9" type="uint8" sinceVersion="1" description="1 while the venue takes no orders."/>
    <group name="entries" id="4">
      <field name="key" id="5" type="int32"/>
      <field name="kind" id="6" type="EntryKind"/>
      <field name="price" id="7" type="uint16" description="In ten-thousandths of a dollar."/>
      <field name="size" id="8" type="int64" description="The level's new total, in contracts; 0 removes it."/>
    </group>
    <group name="terms" id="10" sinceVersion="1" description="With a symbol's snapshot, and whenever they change.">
      <field name="key" id="11" type="int32"/>
      <field name="tick" id="12" type="uint16" description="In ten-thousandths of a dollar."/>
      <field name="minSize" id="13" type="int64" description="The least size of an order that is to rest, in contracts."/>
      <field name="taker" id="14" type="Rates"/>
      <field name="maker" id="15" type="Rates"/>
      <field name="roundTo" id="16" type="int32" description="In millionths of a dollar; 0 if the venue's usual fee applies."/>
      <field name="rounding" id="17" type="uint8" description="0 up, 1 down, 2 half-up, 3 half-even."/>
    </group>
  </sbe:message>
</sbe:messageSchema>
