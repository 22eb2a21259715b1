#include "os/text_file.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace cidrel {
namespace {

TEST(TextFileTest, ResolvedWriteKeepsASymbolicLink) {
  std::string directory = testing::TempDir() + "text-file-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  ASSERT_TRUE(write_text_file(directory + "/target", "old", 0600).is_ok());
  std::filesystem::create_symlink("target", directory + "/link");
  ASSERT_TRUE(write_resolved_text_file(directory + "/link", "longer", 0600).is_ok());
  EXPECT_TRUE(std::filesystem::is_symlink(directory + "/link"));
  EXPECT_EQ(std::filesystem::file_size(directory + "/target"), 6);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace cidrel
