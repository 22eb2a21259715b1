#include <unistd.h>

#include <iostream>

#include "cli/command.h"
#include "os/text_file.h"
#include "proxy/password_hash.h"

namespace cidrel {
namespace {

// The password is never an argument, which other users could see in the process list.
Status print_password_hash() {
  std::string password;
  if (::isatty(STDIN_FILENO) == 0) {
    std::getline(std::cin, password);
  } else if (const char* line = ::getpass("Password: ")) {
    password = line;
  }
  CIDREL_ASSIGN_OR_RETURN(const std::string hash,
                          hash_password(remove_line_ending(remove_byte_order_mark(password))));
  fmt::print("{}\n", hash);
  return {};
}

}  // namespace

void register_hash_password_command(CliCommand& root, const CliContext&) {
  root.add_subcommand("hash-password", "Read a password from standard input and print its hash")
      .set_action(print_password_hash);
}

}  // namespace cidrel
