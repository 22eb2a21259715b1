#include "protocol/tracker/retained_results.h"

#include <gmock/gmock.h>

namespace cidrel {
namespace {

TEST(RetainedResultsTest, DropsOnlyTheDeliveredResultsOfOneProxyAndFreesTheirBytes) {
  RetainedResults results;
  const Bytes bytes(100, 'x');
  const auto insert_result = [&](uint64_t incarnation, uint64_t sequence) {
    results.insert_result({incarnation, sequence}, {.sequence = sequence, .results = bytes}, {},
                          600);
  };
  const auto list_sequences = [&](uint64_t incarnation) {
    std::vector<uint64_t> sequences;
    for (uint64_t sequence = 1; sequence < 10; ++sequence) {
      if (results.find_result({incarnation, sequence}) != nullptr) sequences.push_back(sequence);
    }
    return sequences;
  };
  insert_result(8, 1);
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) insert_result(7, sequence);
  results.drop_delivered_results(7, std::vector<uint64_t>{2, 4});
  insert_result(8, 2);
  insert_result(8, 3);
  EXPECT_THAT(list_sequences(7), testing::ElementsAre(2, 4, 5));
  EXPECT_THAT(list_sequences(8), testing::ElementsAre(1, 2, 3));
  insert_result(8, 4);
  EXPECT_THAT(list_sequences(8), testing::ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace cidrel
