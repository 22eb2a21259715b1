// Turns card events on standard input into ledger writes. See ../README.md.

'use strict';

const { createInterface } = require('node:readline');
const { CidrelClient } = require('./cidrel_client');

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
const COMMAND_BUILDERS = new Map(Object.entries({
  authorize: (id, customer, amount) => ['LEDGER.HOLD', id, customer, amount],
  increment: (id, holdId, newAmount) => ['LEDGER.ADJUSTHOLD', id, holdId, newAmount],
  capture: (id, holdId, merchant, amount, fee) => ['LEDGER.TRANSACTION', id,
    'CAPTURE', holdId, amount, 'TO', merchant, 'KEEP', 'TRANSFER', merchant, 'fees', fee],
  refund: (id, customer, merchant, amount, fee) => ['LEDGER.TRANSACTION', id,
    'TRANSFER', 'fees', merchant, fee, 'TRANSFER', merchant, customer, amount],
  void: (id, holdId) => ['LEDGER.RELEASE', id, holdId, 'MEMO', 'void'],
  expire: (id, holdId) => ['LEDGER.RELEASE', id, holdId, 'MEMO', 'expire'],
}));

function buildCommand(event) {
  const [type, ...fields] = event.trim().split(/\s+/);
  const builder = COMMAND_BUILDERS.get(type);
  if (!builder || builder.length !== fields.length) {
    throw new Error(`unknown event type or wrong field count: ${event}`);
  }
  return builder(...fields);
}

async function main() {
  const client = new CidrelClient();
  for await (const line of createInterface({ input: process.stdin })) {
    console.log((await client.runCommand(...buildCommand(line))).join(' '));
  }
  await client.closeConnection();
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
