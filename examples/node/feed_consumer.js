// Follows the log, and copies each entry exactly once into a file of JSON lines.
//
// The position is stored with the consumer's effect, here in the same line, so no crash can
// separate them. With a database, update the position in the transaction that applies the entries.
//
// A position has a meaning only together with its log_id. When that changes, the consumer stops.
// Undo the entries that the new log lacks, here by deleting their lines, and pass the new LOG_ID.

'use strict';

const { open } = require('node:fs/promises');
const { CidrelClient } = require('./cidrel_client');

// Returns the last stored record, after removing a line that a crash left incomplete.
async function recoverLastRecord(output) {
  const content = await output.readFile();
  const validSize = content.lastIndexOf('\n') + 1;
  await output.truncate(validSize);
  if (validSize === 0) return { position: 0 };
  const lineOffset = content.lastIndexOf('\n', validSize - 2) + 1;
  return JSON.parse(content.subarray(lineOffset, validSize));
}

async function followLog(client, output, newLogId) {
  const lastRecord = await recoverLastRecord(output);
  let { position } = lastRecord;
  let expectedLogId = newLogId ?? lastRecord.log_id;
  for (;;) {
    // All replies on one connection come from one log.
    const [info, entries] = await client.runCommands(
      ['INFO'], ['LOG.READ', position + 1, 1000, 'BLOCK', 2000]);
    const logId = info.match(/^log_id:(\w*)/m)[1];
    if (!logId) continue; // The proxy has only just started.
    expectedLogId = expectedLogId ?? logId;
    if (logId !== expectedLogId) {
      throw new Error(`log_id changed from ${expectedLogId} to ${logId}: the entries through `
        + `position ${position} may have been replaced`);
    }
    let lines = '';
    for (const [entryPosition, command, reply] of entries) {
      position = entryPosition;
      lines += `${JSON.stringify({ log_id: logId, position, status: reply[1], command })}\n`;
    }
    await output.appendFile(lines);
    await output.sync();
  }
}

async function main(commandArguments) {
  if (![1, 2].includes(commandArguments.length)) {
    throw new Error('usage: feed_consumer.js OUTPUT_FILE [LOG_ID]');
  }
  await followLog(new CidrelClient(), await open(commandArguments[0], 'a+'), commandArguments[1]);
}

main(process.argv.slice(2)).catch((error) => {
  console.error(error.message);
  process.exit(1);
});
