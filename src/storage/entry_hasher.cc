#include "storage/entry_hasher.h"

#include "state/logged_write.h"

namespace cidrel {

EntryHasher create_entry_hasher(const StateMachine& state_machine, ByteView request_id_key) {
  return [commands = std::make_shared<const CommandTable>(state_machine),
          hasher = KeyHasher(request_id_key)](Position position,
                                              ByteView entries) -> Result<std::vector<Hash128>> {
    BatchPreparer preparer(*commands, hasher);
    PreparedBatch batch;
    std::vector<Hash128> terms;
    ByteReader reader(entries);
    for (HistoryEntry entry; reader.read(entry); ++position) {
      CIDREL_RETURN_IF_ERROR(prepare_logged_write(preparer, position, entry.command, batch));
      terms.push_back(hash_write(batch.request_keys[0], batch.fingerprints[0], entry.reply));
    }
    return terms;
  };
}

}  // namespace cidrel
