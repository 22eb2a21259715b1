#include "os/threads.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <string>

#include "os/resource_usage.h"

namespace cidrel {

const std::vector<int>& list_usable_cores() {
  static const std::vector<int> cores = [] {
    cpu_set_t set{};
    sched_getaffinity(0, sizeof(set), &set);
    std::vector<int> allowed_cores;
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &set)) allowed_cores.push_back(core);
    }
    return allowed_cores;
  }();
  return cores;
}

size_t count_available_cores() {
  static const size_t core_count = std::min(list_usable_cores().size(), read_cpu_quota_cores());
  return core_count;
}

void set_thread_name(std::string_view name) {
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

}  // namespace cidrel
