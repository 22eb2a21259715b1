// Pays for one order with a hold and a capture.
//
// The exit status is 0 if the order is paid, 1 if it was declined, and 2 if that is unknown.

'use strict';

// Node.js would exit with 1 after any exception, although this or an earlier run may have paid.
process.on('uncaughtException', (error) => {
  console.error(`the outcome is unknown: ${error.message}`);
  process.exit(2);
});

const { CidrelClient, RefusedCommandError, UnknownOutcomeError } = require('./cidrel_client');

const MAX_ORDER_ID_BYTES = 255 - ':capture'.length;
const MAX_ACCOUNT_BYTES = 128;

// Returns 'ok', or the status that declined the payment.
async function payOrder(client, orderId, customer, merchant, amount) {
  // A capture that gets ERR would leave the hold open.
  if (Buffer.byteLength(orderId) > MAX_ORDER_ID_BYTES || !merchant
      || Buffer.byteLength(merchant) > MAX_ACCOUNT_BYTES) {
    throw new Error(`expected at most ${MAX_ORDER_ID_BYTES} bytes in ORDER_ID, `
      + `and 1 to ${MAX_ACCOUNT_BYTES} in MERCHANT`);
  }
  // IDs derive from the order, so running this again after a crash cannot charge twice.
  const holdId = `${orderId}:hold`;
  const [, holdStatus] = await client.runCommand('LEDGER.HOLD', holdId, customer, amount);
  if (holdStatus !== 'ok') return holdStatus;
  const [, status] = await client.runCommand(
    'LEDGER.CAPTURE', `${orderId}:capture`, holdId, amount, 'TO', merchant);
  if (status !== 'ok') await client.runCommand('LEDGER.RELEASE', `${orderId}:release`, holdId);
  return status;
}

async function main(commandArguments) {
  if (commandArguments.length !== 4) {
    throw new Error('usage: payment.js ORDER_ID CUSTOMER MERCHANT AMOUNT');
  }
  // Node.js has replaced each byte that is not UTF-8, so distinct orders would share an ID.
  if (commandArguments.some((argument) => argument.includes('\uFFFD'))) {
    throw new Error('an argument is not valid UTF-8, or contains U+FFFD');
  }
  const client = new CidrelClient();
  const status = await payOrder(client, ...commandArguments);
  await client.closeConnection();
  console.log(status);
  process.exitCode = status === 'ok' ? 0 : 1;
}

main(process.argv.slice(2)).catch((error) => {
  const prefix = error instanceof UnknownOutcomeError ? 'the outcome is unknown: ' : '';
  const suffix =
    error instanceof RefusedCommandError ? '; an earlier run may have paid the order' : '';
  console.error(prefix + error.message + suffix);
  process.exit(2);
});
