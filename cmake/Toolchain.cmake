set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)

# Designated initializers omit defaulted fields on purpose.
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers
                    -g1 -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these falsely inside std::string, std::variant and fmt, depending on what it
  # inlines. The sanitizers check the same properties at run time, except initialization.
  add_compile_options(-Wno-restrict -Wno-stringop-overflow -Wno-free-nonheap-object
                      -Wno-maybe-uninitialized)
else()
  # Clang 19 reports a deprecated call inside the std::stable_sort of libstdc++ 12.
  add_compile_options(-Wno-deprecated-declarations)
endif()
add_link_options(-static-libstdc++ -static-libgcc)

if(CIDREL_SANITIZERS)
  add_compile_options(-fsanitize=${CIDREL_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CIDREL_SANITIZERS})
endif()

if(CIDREL_UNITY_BUILD)
  # A source also sees the headers of its group. The release build checks each source separately.
  add_compile_options(-Wno-shadow)
endif()
