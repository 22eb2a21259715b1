# A separate project, built against an installed Cidrel like ../key_value.
cmake_minimum_required(VERSION 3.25)
project(sweep LANGUAGES CXX)

find_package(cidrel REQUIRED)

add_executable(sweep sweep.cc)
target_link_libraries(sweep PRIVATE cidrel::cidrel cidrel::ledger)
