#include "protocol/types/log_rpc.h"

namespace cidrel {

Result<Bytes> LogRpcClient::call(ReplicaIndex replica, std::string_view method, ByteView request) {
  return client_.call(replica, method, encode_values(log_id_.load()).append(request));
}

void LogRpcRegistry::register_method(std::string_view method, RpcHandler handler) {
  registry_.register_method(
      method,
      [&stored_log_id = stored_log_id_, is_open = method.starts_with(open_method_),
       handler = std::move(handler)](ByteView request) -> Result<Bytes> {
        ByteReader reader(request);
        LogId id;
        if (reader.read(id) && (is_open || (id != LogId{} && id == stored_log_id.load()))) {
          return handler(reader.get_remainder());
        }
        return Error{fmt::format("this replica's state is not known to belong to log_id {:?}",
                                 format_log_id(id)),
                     ESTALE};
      });
}

}  // namespace cidrel
