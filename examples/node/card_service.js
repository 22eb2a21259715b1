// Turns card events on standard input into ledger writes. See ../README.md.

'use strict';

const { CidrelClient } = require('./cidrel_client');

// Maps each byte to one character and back, so that IDs and accounts stay binary strings.
const EVENT_ENCODING = 'latin1';
const DAY_SECONDS = 86400n;
const HOLD_SECONDS = 7n * DAY_SECONDS;
const MAX_DAILY_AUTHORIZATIONS = 20;

// An amount is at least 1, so a fee of 0 has no operation.
function buildFeeTransfer(payer, payee, fee) {
  return /^0+$/.test(fee) ? [] : ['TRANSFER', payer, payee, fee];
}

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
const COMMAND_BUILDERS = new Map(Object.entries({
  authorize: (id, customer, amount, time) => ['LEDGER.TRANSACTION', id,
    'INCREMENT', `daily:${customer}`, BigInt(time) / DAY_SECONDS, 1, MAX_DAILY_AUTHORIZATIONS,
    'HOLD', customer, amount, 'EXPIRESAT', BigInt(time) + HOLD_SECONDS],
  increment: (id, holdId, newAmount) => ['LEDGER.ADJUSTHOLD', id, holdId, newAmount],
  capture: (id, holdId, merchant, amount, fee) => ['LEDGER.TRANSACTION', id,
    'CAPTURE', holdId, amount, 'TO', merchant, 'KEEP', ...buildFeeTransfer(merchant, 'fees', fee)],
  refund: (id, captureId, capturedAmount, customer, merchant, amount, fee) => [
    'LEDGER.TRANSACTION', id, 'INCREMENT', `refunds:${captureId}`, 0, amount, capturedAmount,
    ...buildFeeTransfer('fees', merchant, fee), 'TRANSFER', merchant, customer, amount],
  void: (id, holdId) => ['LEDGER.RELEASE', id, holdId],
}));

function buildCommand(event) {
  // \s would also match the byte 0xA0.
  const [type, ...fields] = event.match(/[^ \t\v\f\r]+/g) ?? [];
  const builder = COMMAND_BUILDERS.get(type);
  if (!builder || builder.length !== fields.length) {
    throw new Error(`unknown event type or wrong field count: ${event}`);
  }
  return builder(...fields).map((word) => Buffer.from(String(word), EVENT_ENCODING));
}

// Yields the complete lines. The last field of an unterminated one may be truncated.
async function* readEvents(input) {
  let remainder = '';
  for await (const chunk of input.setEncoding(EVENT_ENCODING)) {
    const lines = (remainder + chunk).split('\n');
    remainder = lines.pop();
    yield* lines;
  }
  if (remainder) throw new Error(`the input ends within an event: ${remainder}`);
}

// console.log() would ignore a failure.
function writeLine(line) {
  return new Promise((resolve, reject) => {
    process.stdout.write(`${line}\n`, (error) => (error ? reject(error) : resolve()));
  });
}

async function main() {
  const client = new CidrelClient();
  for await (const event of readEvents(process.stdin)) {
    await writeLine((await client.runCommand(...buildCommand(event))).join(' '));
  }
  await client.closeConnection();
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
