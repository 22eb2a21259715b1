// Pays for one order with a hold and a capture.
//
// The exit status is 0 if the order is paid, 1 if it was declined, and 2 if that is unknown.

'use strict';

const { CidrelClient, UnknownOutcomeError } = require('./cidrel_client');

// Returns 'ok', or the status that declined the payment.
async function payOrder(client, orderId, customer, merchant, amount) {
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
  const client = new CidrelClient();
  const status = await payOrder(client, ...commandArguments);
  await client.closeConnection();
  console.log(status);
  process.exitCode = status === 'ok' ? 0 : 1;
}

main(process.argv.slice(2)).catch((error) => {
  const prefix = error instanceof UnknownOutcomeError ? 'the outcome is unknown: ' : '';
  console.error(prefix + error.message);
  process.exit(2);
});
