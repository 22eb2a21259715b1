#include "proxy/command_dispatcher.h"

#include "state/client_words.h"

namespace cidrel {
namespace {

bool ends_transaction(std::optional<LocalCommand> command) {
  return command == LocalCommand::kExec || command == LocalCommand::kDiscard ||
         command == LocalCommand::kQuit;
}

UserRole get_required_role(const CommandSpec& spec) {
  if (!spec.is_write()) return UserRole::kRead;
  return spec.allows_transfer_role || spec.opcode < kFirstApplicationOpcode ? UserRole::kTransfer
                                                                            : UserRole::kWrite;
}

// Returns the name of an option or operation of `command` that the role `transfer` may not use.
std::optional<std::string_view> find_privileged_word(const ParsedCommand& command) {
  for (size_t index = 0; index < command.spec->arguments.size(); ++index) {
    const ArgumentSpec& spec = command.spec->arguments[index];
    if (command.arguments[index].is_present && !spec.allows_transfer_role) return spec.keyword;
  }
  if (command.spec->operations.empty()) return std::nullopt;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    if (!operation->spec->allows_transfer_role) return operation->spec->name;
    if (const auto keyword = find_privileged_word(*operation)) return keyword;
  }
  return std::nullopt;
}

// A client may have sent a whole AUTH line as one element.
std::string quote_command_name(ByteView name) {
  const size_t word_end = name.find_first_of(" \t", name.find_first_not_of(" \t"));
  return quote_client_text(name.substr(0, word_end)) +
         (word_end == ByteView::npos ? "" : " with a space or tab in its name");
}

}  // namespace

CommandDispatcher::CommandDispatcher(const CommandTable& commands, const CommandCatalog& catalog,
                                     ConnectionTable& connections,
                                     ConnectionCommands& connection_commands, Batcher& batcher,
                                     LogReader& log_reader)
    : commands_(commands),
      catalog_(catalog),
      connections_(connections),
      connection_commands_(connection_commands),
      batcher_(batcher),
      log_reader_(log_reader) {}

void CommandDispatcher::process_input(MonotonicTime now, Connection& connection,
                                      ByteView new_input) {
  // Usually nothing is buffered, and whole commands are parsed where they were received.
  const bool is_buffered = !connection.input.empty();
  // The client may have read every reply, so this input begins another pipeline. A paused
  // connection has buffered input, since the proxy reads a little ahead.
  if (!new_input.empty() && !is_buffered && connection.request_count == 0 &&
      connection.output_bytes == 0) {
    connection.first_refused_sequence = UINT64_MAX;
  }
  const ByteView input = is_buffered ? ByteView(connection.input.append(new_input)) : new_input;
  const size_t consumed_size = dispatch_commands(now, connection, input);
  const ByteView remainder = connection.is_closing ? ByteView() : input.substr(consumed_size);
  // A new buffer, because an old one may have the capacity of a large command.
  if (remainder.size() != connection.input.size() || !is_buffered) {
    Bytes(remainder).swap(connection.input);
  }
  connections_.record_input(connection, consumed_size > 0);
}

size_t CommandDispatcher::dispatch_commands(MonotonicTime now, Connection& connection,
                                            ByteView input) {
  size_t offset = 0;
  while (connections_.accepts_command(connection)) {
    const Result<size_t> size = connection.parser.parse_command(input.substr(offset), arguments_);
    if (size && *size == 0) {
      if (connection.has_input_ended) connections_.stop_accepting(connection);
      break;
    }
    immediate_reply_.clear();
    RespWriter writer(immediate_reply_, connection.format);
    if (!size) {
      writer.write_error("ERR", size.get_error().message);
      connections_.stop_accepting(connection);
    } else {
      const Status status = dispatch_command(now, connection, input[offset] != '*', writer);
      if (!status) writer.write_error("ERR", status.get_error().message);
      if (connection.is_command_deferred()) break;
      offset += *size;
    }
    if (!immediate_reply_.empty()) connections_.add_reply(connection, immediate_reply_);
  }
  return offset;
}

Status CommandDispatcher::dispatch_command(MonotonicTime now, Connection& connection,
                                           bool is_inline, RespWriter& writer) {
  if (is_inline && arguments_.empty()) return {};
  if (arguments_.empty()) return make_error("empty command: the array has no elements");
  // Clients send MULTI, the commands and EXEC at once, and take an error to mean that none ran.
  if (connection.is_in_transaction &&
      !ends_transaction(catalog_.find_local_command(arguments_[0]))) {
    return make_error(
        "{} is refused after MULTI: MULTI is not supported; send commands without it "
        "(redis-py: pipeline(transaction=False))",
        quote_command_name(arguments_[0]));
  }

  if (const CommandSpec* spec = commands_.find_command(arguments_[0])) {
    const UserRole role = get_required_role(*spec);
    if (!connection_commands_.authorize(connection, role, spec->name, writer)) return {};
    return queue_request(now, connection, *spec, std::span(arguments_).subspan(1), writer);
  }
  if (const auto command = catalog_.find_local_command(arguments_[0])) {
    return dispatch_local_command(now, connection, *command, is_inline, writer);
  }
  return make_error("unknown command {}", quote_command_name(arguments_[0]));
}

Status CommandDispatcher::dispatch_local_command(MonotonicTime now, Connection& connection,
                                                 LocalCommand command, bool is_inline,
                                                 RespWriter& writer) {
  const CommandDescription& description = catalog_.get_description(command);
  // A user that was revoked after MULTI must be able to end it, since AUTH is refused until then.
  // A health check has no credentials.
  const bool is_public = command == LocalCommand::kAuth || command == LocalCommand::kHello ||
                         command == LocalCommand::kQuit || connection.is_in_transaction ||
                         (command == LocalCommand::kPing && is_inline);
  if (!is_public &&
      !connection_commands_.authorize(connection, UserRole::kRead, description.name, writer)) {
    return {};
  }
  const auto words = std::span<const ByteView>(arguments_).subspan(1);
  if (words.size() < description.count_min_words() || words.size() > description.max_word_count) {
    const bool is_too_few = words.size() < description.count_min_words();
    return make_error("wrong number of arguments for {}: expected at {} {}, got {}",
                      description.name, is_too_few ? "least" : "most",
                      is_too_few ? description.count_min_words() : description.max_word_count,
                      words.size());
  }
  if (command != LocalCommand::kLogRead) {
    return connection_commands_.run_command(command, connection, words, writer);
  }

  CIDREL_RETURN_IF_ERROR(log_reader_.prepare_read(connection, words));
  CIDREL_RETURN_IF_ERROR(
      queue_request(now, connection, *commands_.find_command("LOG.TAIL"), {}, writer));
  if (immediate_reply_.empty()) connection.log_read = &connection.requests.back();
  return {};
}

Status CommandDispatcher::queue_request(MonotonicTime now, Connection& connection,
                                        const CommandSpec& spec, std::span<const ByteView> words,
                                        RespWriter& writer) {
  Request& request = connections_.allocate_request();
  Status status = commands_.encode_command(spec, words, request.bytes);
  if (status) status = check_batch_capacity(spec, request.bytes.size());
  if (status && ((spec.is_write() && !authorize_arguments(connection, request.bytes, writer)) ||
                 !check_execution_version(request.bytes, writer))) {
    connections_.release_request(request);
    return {};
  }
  if (!status || connections_.is_queue_full()) {
    connections_.release_request(request);
    if (status) {
      writer.write_error(
          "OVERLOADED",
          fmt::format("the proxy's queue has reached proxy.max_queued_bytes; {}", kOverloadAdvice));
    }
    return status;
  }
  request.spec = &spec;
  request.max_result_bytes = static_cast<uint32_t>(compute_max_result_bytes(spec, request.bytes));
  connections_.add_request(connection, request,
                           std::max<size_t>(request.bytes.size(), request.max_result_bytes));
  batcher_.enqueue_request(now, request);
  return {};
}

size_t CommandDispatcher::compute_max_result_bytes(const CommandSpec& spec,
                                                   ByteView canonical) const {
  const size_t declared_bytes = get_max_result_bytes(spec);
  // A smaller bound is not worth decoding the command.
  if (spec.max_reply_bytes <= kMaxWriteReplyBytes || spec.opcode < kFirstApplicationOpcode)
    return declared_bytes;
  ParsedCommand command;
  CIDREL_ASSERT(commands_.decode_command(canonical, command));
  const size_t reply_bytes = commands_.get_state_machine().compute_max_reply_bytes(command);
  return declared_bytes - spec.max_reply_bytes + std::min(reply_bytes, spec.max_reply_bytes);
}

bool CommandDispatcher::check_execution_version(ByteView canonical, RespWriter& writer) const {
  if (execution_version_ >= commands_.get_max_execution_version()) [[likely]]
    return true;
  ParsedCommand command;
  CIDREL_ASSERT(commands_.decode_command(canonical, command));
  const uint32_t required_version = get_min_execution_version(command);
  if (required_version <= execution_version_) return true;
  if (is_execution_version_confirmed_) {
    writer.write_error("ERR",
                       fmt::format("this {} needs execution version {}, but the cluster has {}; "
                                   "run `cidrel upgrade finalize`",
                                   command.spec->name, required_version, execution_version_));
  } else {
    writer.write_error(
        "OVERLOADED",
        "the proxy has yet to learn the cluster's execution version; retry after a delay");
  }
  return false;
}

Status CommandDispatcher::check_batch_capacity(const CommandSpec& spec,
                                               size_t command_bytes) const {
  if (batcher_.get_empty_batch().has_capacity_for(spec, command_bytes, kMaxPayloadBytes,
                                                  kMaxResultBytes))
    return {};
  return make_error(
      "{} is too large: it encodes to {} bytes and its reply to at most {}, but a batch holds {} "
      "and {} bytes, headers included",
      spec.name, command_bytes, get_max_result_bytes(spec), kMaxPayloadBytes, kMaxResultBytes);
}

bool CommandDispatcher::authorize_arguments(const Connection& connection, ByteView canonical,
                                            RespWriter& writer) const {
  if (!connection.user || connection.user->config.role >= UserRole::kWrite) return true;
  ParsedCommand command;
  CIDREL_ASSERT(commands_.decode_command(canonical, command));
  const std::optional<std::string_view> word = find_privileged_word(command);
  return !word ||
         connection_commands_.authorize(connection, UserRole::kWrite,
                                        fmt::format("{} in {}", *word, command.spec->name), writer);
}

}  // namespace cidrel
