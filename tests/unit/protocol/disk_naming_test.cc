#include <gtest/gtest.h>

#include "protocol/membership/generation_entry.h"
#include "protocol/types/generation.h"

namespace cidrel {
namespace {

constexpr EntryTokens kIssuedTokens{11, 21};

Membership make_generation(uint32_t generation, EntryTokens tokens) {
  return {.first_view = make_first_view(0, generation),
          .voters = {{.name = "a", .tokens = tokens}}};
}

// Without `issued_tokens`, the voter is absent.
Membership seal_generation(const Membership& current, uint32_t incarnation,
                           std::optional<EntryTokens> issued_tokens = {}) {
  Membership next = make_generation(current.get_generation() + 1,
                                    issued_tokens.value_or(current.voters[0].tokens));
  if (!issued_tokens) mark_voter_absent(next.voters[0]);
  name_disks_of_absent_voters(current, {{incarnation}}, next);
  return next;
}

TEST(DiskNamingTest, SealNamesOnlyTheNewestIncarnationOfAnAbsentVoter) {
  const Membership current = make_generation(1, kIssuedTokens);
  const Membership next = seal_generation(current, 2);
  EXPECT_EQ(next.voters[0].tokens.disk_id, 0u);
  for (const uint32_t incarnation : {0, 1, 2, 3})
    EXPECT_EQ(is_disk_named(current, "a", incarnation, next), incarnation == 2) << incarnation;
}

TEST(DiskNamingTest, NameOutlastsGenerationsWithoutANewIncarnation) {
  const Membership first = make_generation(0, {});
  const Membership second = seal_generation(first, 1);
  const Membership third = seal_generation(second, 0);
  EXPECT_TRUE(is_disk_named(first, "a", 1, third));
  EXPECT_TRUE(is_disk_named(second, "a", 0, third));
  EXPECT_FALSE(is_disk_named(first, "a", 0, third));
}

TEST(DiskNamingTest, TokensOfAnUnchangedDiskStayInTheSeal) {
  const Membership next = seal_generation(make_generation(1, kIssuedTokens), 0);
  EXPECT_EQ(next.voters[0].tokens, kIssuedTokens);
}

TEST(DiskNamingTest, TokensThatALaterIncarnationIssuesAgainStayInTheSeal) {
  const Membership next = seal_generation(make_generation(1, kIssuedTokens), 1, kIssuedTokens);
  EXPECT_EQ(next.voters[0].tokens, kIssuedTokens);
}

// A volume snapshot has moved to another machine, which has issued its own boot ID.
TEST(DiskNamingTest, OriginalTakesNoTokenOfItsBlockLevelCopy) {
  const Membership current = make_generation(1, kIssuedTokens);
  const Membership next = seal_generation(current, 1, EntryTokens{kIssuedTokens.disk_id, 31});
  EXPECT_EQ(next.voters[0].tokens.boot_id, 31u);
  EXPECT_FALSE(is_disk_named(current, "a", 0, next));
}

}  // namespace
}  // namespace cidrel
