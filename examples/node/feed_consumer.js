// Follows the log, and copies each entry exactly once into a file of JSON lines.
//
// The position is stored with the consumer's effect, here in the same line, so no crash can
// separate them. With a database, update the position in the transaction that applies the entries.
//
// A position has a meaning only together with its log_id. When that changes, the consumer stops.
// Undo the entries that the new log lacks, here by deleting their lines, and pass the new LOG_ID.
//
// A word of a command is a JSON string if it is valid UTF-8, and otherwise {"base64": "..."}.
// The record of a LEDGER.EXPIRE also has the "flags" of its reply, with a 1 for each released hold.
// A second consumer of the same file waits until the first has exited.

'use strict';

const { execFileSync } = require('node:child_process');
const { open } = require('node:fs/promises');
const { CidrelClient } = require('./cidrel_client');

const FIRST_TAIL_BYTES = 65536;

// Node.js has no flock(). The lock belongs to the open file, so it outlasts the child process.
function lockFile(output) {
  execFileSync('flock', ['3'], { stdio: ['ignore', 'inherit', 'inherit', output.fd] });
}

// Returns the last stored record, after removing a line that a crash left incomplete.
async function recoverLastRecord(output) {
  const { size } = await output.stat();
  for (let tailBytes = FIRST_TAIL_BYTES; ; tailBytes *= 2) {
    const tailOffset = Math.max(0, size - tailBytes);
    const tail = Buffer.alloc(size - tailOffset);
    await output.read(tail, 0, tail.length, tailOffset);
    const validSize = tail.lastIndexOf('\n') + 1;
    const lineOffset = tail.subarray(0, Math.max(0, validSize - 1)).lastIndexOf('\n') + 1;
    if (lineOffset > 0 || tailOffset === 0) {
      const record = validSize ? JSON.parse(tail.subarray(lineOffset, validSize)) : { position: 0 };
      await output.truncate(tailOffset + validSize);
      return record;
    }
  }
}

function encodeWord(word) {
  const text = word.toString();
  return Buffer.from(text).equals(word) ? text : { base64: word.toString('base64') };
}

async function followLog(client, output, newLogId) {
  lockFile(output);
  const lastRecord = await recoverLastRecord(output);
  let { position } = lastRecord;
  let expectedLogId = newLogId ?? lastRecord.log_id;
  for (;;) {
    // All replies on one connection come from one log.
    const [info, entries] = await client.runCommands(
      ['INFO'], ['LOG.READ', position + 1, 1000, 'BLOCK', 2000]);
    const logId = info.toString().match(/^log_id:(\w*)/m)[1];
    if (!logId) continue; // The proxy has only just started.
    expectedLogId = expectedLogId ?? logId;
    if (logId !== expectedLogId) {
      throw new Error(`log_id changed from ${expectedLogId} to ${logId}: the entries through `
        + `position ${position} may have been replaced`);
    }
    let lines = '';
    for (const [entryPosition, command, reply] of entries) {
      position = entryPosition;
      const record = {
        log_id: logId, position, status: reply[1].toString(), command: command.map(encodeWord),
      };
      if (record.command[0] === 'LEDGER.EXPIRE') record.flags = reply[2].toString();
      lines += `${JSON.stringify(record)}\n`;
    }
    await output.appendFile(lines);
    await output.sync();
  }
}

async function main(commandArguments) {
  if (![1, 2].includes(commandArguments.length)) {
    throw new Error('usage: feed_consumer.js OUTPUT_FILE [LOG_ID]');
  }
  const client = new CidrelClient(undefined, { returnBuffers: true });
  await followLog(client, await open(commandArguments[0], 'a+'), commandArguments[1]);
}

main(process.argv.slice(2)).catch((error) => {
  console.error(error.message);
  process.exit(1);
});
