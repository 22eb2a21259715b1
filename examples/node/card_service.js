// Turns card events on standard input into ledger writes. See ../README.md.

'use strict';

const { CidrelClient } = require('./cidrel_client');

// Maps each byte to one character and back, so that IDs and accounts stay binary strings.
const EVENT_ENCODING = 'latin1';
const DAY_SECONDS = 86400n;
const HOLD_SECONDS = 7n * DAY_SECONDS;
const MAX_DAILY_AUTHORIZATIONS = 20;
const MAX_TIME = 10n ** 11n - 1n; // A time in milliseconds exceeds it.
const MAX_AMOUNT = 2n ** 63n - 1n;
const CAPTURE_COUNTER_PREFIXES = ['capture:', 'fee:', 'refunds:', 'rebates:'];

const client = new CidrelClient();

function runCommand(...words) {
  return client.runCommand(...words.map((word) => Buffer.from(String(word), EVENT_ENCODING)));
}

function parseInteger(name, field, maximum) {
  if (!/^[0-9]+$/.test(field) || BigInt(field) > maximum) {
    throw new Error(`${name} must be a decimal integer from 0 to ${maximum}, but is ${field}`);
  }
  return BigInt(field);
}

function hasFee(fee) {
  return !/^0+$/.test(fee);
}

// An amount is at least 1, so a fee of 0 has no operation.
function buildFeeOperations(fee, operations) {
  return hasFee(fee) ? operations : [];
}

// Events may arrive out of order, so each day has its own counter.
function formatDailyCounter(customer, seconds) {
  return `${seconds / DAY_SECONDS}:${customer}`;
}

function buildAuthorization(id, customer, amount, time) {
  const seconds = parseInteger('TIME', time, MAX_TIME);
  return ['LEDGER.TRANSACTION', id,
    'INCREMENT', formatDailyCounter(customer, seconds), 0, 1, MAX_DAILY_AUTHORIZATIONS,
    'HOLD', customer, amount, 'EXPIRESAT', seconds + HOLD_SECONDS];
}

// Returns the limits of the entry's first two operations, or 0 for one that is no INCREMENT.
async function readLoggedLimits(position) {
  const words = (await runCommand('LOG.READ', position, 1))[0][1];
  return [2, 7].map((index) => (words[index] === 'INCREMENT' ? words[index + 4] ?? 0 : 0));
}

// The limits are the counters of the capture, which are 0 unless it was approved.
async function buildRefund(id, captureId, capturedAmount, customer, merchant, amount, fee) {
  const statedAmount = parseInteger('CAPTURED_AMOUNT', capturedAmount, MAX_AMOUNT);
  const paidAmount = BigInt((await runCommand('LEDGER.GETCOUNTER', `capture:${captureId}`))[3]);
  const paidFee = (await runCommand('LEDGER.GETCOUNTER', `fee:${captureId}`))[3];
  const lacksCounter = paidAmount === 0n || (BigInt(paidFee) === 0n && hasFee(fee));
  // A refund that preceded its capture or the close of that had other limits. With those, a
  // redelivery gets its reply, and any other event with this ID still gets IDCONFLICT.
  const earlierReply = await runCommand('REQUEST.GET', id);
  let [limit, feeLimit] = [statedAmount < paidAmount ? statedAmount : paidAmount, paidFee];
  if (earlierReply && (earlierReply[1] === 'limit_exceeded' || lacksCounter)) {
    try {
      [limit, feeLimit] = await readLoggedLimits(earlierReply[0]);
    } catch (error) {
      if (!error.message.includes('TRIMMED')) throw error;
      return ['REQUEST.GET', id]; // Only the reply remains.
    }
  }
  return ['LEDGER.TRANSACTION', id, 'INCREMENT', `refunds:${captureId}`, 0, amount, limit,
    ...buildFeeOperations(fee, ['INCREMENT', `rebates:${captureId}`, 0, fee, feeLimit,
      'TRANSFER', 'fees', merchant, fee]),
    'TRANSFER', merchant, customer, amount];
}

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
const COMMAND_BUILDERS = new Map(Object.entries({
  authorize: buildAuthorization,
  increment: (id, holdId, newAmount) => ['LEDGER.ADJUSTHOLD', id, holdId, newAmount],
  capture: (id, holdId, merchant, amount, fee) => ['LEDGER.TRANSACTION', id,
    'CAPTURE', holdId, amount, 'TO', merchant, 'KEEP',
    ...buildFeeOperations(fee, ['TRANSFER', merchant, 'fees', fee,
      'INCREMENT', `fee:${id}`, 0, fee, fee]),
    'INCREMENT', `capture:${id}`, 0, amount, amount],
  refund: buildRefund,
  void: (id, holdId) => ['LEDGER.RELEASE', id, holdId],
  'close-day': (id, customer, time) => ['LEDGER.TRANSACTION', id,
    'DELETECOUNTER', formatDailyCounter(customer, parseInteger('TIME', time, MAX_TIME))],
  'close-capture': (id, captureId) => ['LEDGER.TRANSACTION', id,
    ...CAPTURE_COUNTER_PREFIXES.flatMap((prefix) => ['DELETECOUNTER', prefix + captureId])],
}));

async function buildCommand(event) {
  // \s would also match the byte 0xA0.
  const [type, ...fields] = event.match(/[^ \t\v\f\r]+/g) ?? [];
  const builder = COMMAND_BUILDERS.get(type);
  if (!builder || builder.length !== fields.length) {
    throw new Error(`unknown event type or wrong field count: ${event}`);
  }
  return builder(...fields);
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
  for await (const event of readEvents(process.stdin)) {
    await writeLine((await runCommand(...await buildCommand(event))).join(' '));
  }
  await client.closeConnection();
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
