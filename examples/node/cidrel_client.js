// A Cidrel client on node-redis that retries safely across proxies.
//
// The environment supplies CIDREL_PROXIES, a comma-separated list of URLs such as
// redis://127.0.0.1:7400 or rediss://user:password@proxy.example.com:7400.
//
// A Number is exact only up to 2^53, so balances and amounts arrive as decimal strings. Convert them
// with BigInt(). Positions are Numbers.
//
// IDs, accounts, payloads and memos are binary strings. Pass a Buffer for one that is not UTF-8, and
// set returnBuffers to read one.

'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { createClient, ErrorReply } = require('redis');

// Any other error reply would recur until the command, the credentials or the cluster changes.
const RETRYABLE_REPLY = /^(TIMEOUT|OVERLOADED|NOSPACE|ERR max number of clients)/;
// Longer than proxy.request_timeout_ms plus any BLOCK, so that it fires only for a dead proxy.
const ATTEMPT_TIMEOUT_MS = 10000;
const FIRST_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 1000;

// No attempt got a committed reply. Retry later with the same ID, or send REQUEST.CANCEL.
// An error describes one attempt only. An earlier one, also of an earlier run, may have committed.
class UnknownOutcomeError extends Error {}

// The command had no effect, and a retry would get the same error, such as IDCONFLICT.
// That says nothing about an earlier run, or about the other commands of a pipeline.
class RefusedCommandError extends Error {}

// One instance runs one command at a time.
class CidrelClient {
  constructor(retryTimeoutMs = 60000, { returnBuffers = false } = {}) {
    this.urls = (process.env.CIDREL_PROXIES ?? 'redis://127.0.0.1:7400').split(',');
    this.proxyIndex = Math.floor(Math.random() * this.urls.length);
    this.retryTimeoutMs = retryTimeoutMs;
    this.commandOptions = { returnBuffers };
    this.connection = null;
    this.socketController = null;
  }

  // Sends the same words, and so the same request ID, until a reply is not an error.
  async runCommand(...words) {
    return (await this.runCommands(words))[0];
  }

  // Like runCommand(), for a pipeline. All replies come from one connection.
  async runCommands(...commands) {
    const deadline = performance.now() + this.retryTimeoutMs;
    let mayHaveCommitted = false;
    for (let backoffMs = FIRST_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      try {
        return await this.runAttempt(commands);
      } catch (error) {
        const isRetryable = !(error instanceof ErrorReply) || RETRYABLE_REPLY.test(error.message);
        await this.closeConnection();
        // After a lost reply, an error such as NOPERM does not exclude an earlier commit.
        if (!isRetryable && (!mayHaveCommitted || error.message.startsWith('IDCONFLICT'))) {
          throw new RefusedCommandError(`the command was refused: ${error.message}`);
        }
        mayHaveCommitted = true;
        if (!isRetryable || performance.now() >= deadline) {
          throw new UnknownOutcomeError(`the last attempt failed with: ${error.message}`);
        }
      }
      this.proxyIndex = (this.proxyIndex + 1) % this.urls.length;
      // Jitter keeps the clients of a failed proxy from retrying all at once.
      await sleep(Math.random() * backoffMs);
    }
  }

  async runAttempt(commands) {
    let timer;
    const timeout = new Promise((_, reject) => {
      timer = setTimeout(reject, ATTEMPT_TIMEOUT_MS, new Error('the proxy did not reply'));
    });
    try {
      const connection = this.connection ?? await Promise.race([this.openConnection(), timeout]);
      const replies = commands.map((words) => connection.sendCommand(
        words.map((word) => (Buffer.isBuffer(word) ? word : String(word))), this.commandOptions));
      return await Promise.race([Promise.all(replies), timeout]);
    } finally {
      clearTimeout(timer);
    }
  }

  async openConnection() {
    // The library would reconnect to the same proxy, hold commands meanwhile, and lose the
    // connection's settings. It tries once whatever the strategy, which only the signal prevents.
    this.socketController = new AbortController();
    const connection = createClient({
      url: this.urls[this.proxyIndex],
      socket: {
        connectTimeout: 1000,
        reconnectStrategy: () => new Error('connection lost'),
        signal: this.socketController.signal,
      },
      disableOfflineQueue: true,
    });
    this.connection = connection;
    // An error also rejects the pending command. Only a failure to connect is passed on here.
    await new Promise((resolve, reject) => {
      connection.on('error', (error) => {
        reject(error);
        if (this.connection === connection) this.closeConnection();
      });
      connection.connect().then(resolve, reject);
    });
    await connection.sendCommand(['CLIENT', 'NUMBERS', 'STRING']);
    return connection;
  }

  async closeConnection() {
    const connection = this.connection;
    this.connection = null;
    this.socketController?.abort();
    if (connection?.isOpen) await connection.disconnect();
  }
}

module.exports = { CidrelClient, RefusedCommandError, UnknownOutcomeError };
