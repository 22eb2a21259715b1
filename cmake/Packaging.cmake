# `cmake --install` and `cpack`. The component `runtime` is the package cidrel, and `development` is
# cidrel-dev, for applications with their own StateMachine.
include(CMakePackageConfigHelpers)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)
install(TARGETS cidrel DESTINATION bin)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY packaging/sysctl/ DESTINATION lib/sysctl.d)
install(DIRECTORY packaging/monitoring DESTINATION share/cidrel)
install(DIRECTORY docs DESTINATION share/doc/cidrel)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/cidrel)

# Appends `target` and the project's libraries that it links to the list `installed_libraries`.
function(cidrel_collect_libraries target)
  list(APPEND installed_libraries ${target})
  get_target_property(dependencies ${target} LINK_LIBRARIES)
  foreach(dependency ${dependencies})
    if(dependency MATCHES "^cidrel_" AND NOT dependency IN_LIST installed_libraries)
      cidrel_collect_libraries(${dependency})
    endif()
  endforeach()
  set(installed_libraries ${installed_libraries} PARENT_SCOPE)
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
cidrel_collect_libraries(cidrel_cli)
set_target_properties(cidrel_ledger PROPERTIES EXPORT_NAME ledger)
set_target_properties(cidrel_cli PROPERTIES EXPORT_NAME cidrel)
set_property(TARGET cidrel_cli APPEND PROPERTY INTERFACE_COMPILE_FEATURES cxx_std_20)
install(TARGETS ${installed_libraries} EXPORT cidrelTargets
        ARCHIVE DESTINATION lib/cidrel INCLUDES DESTINATION include/cidrel)
install(DIRECTORY src/base DESTINATION include/cidrel FILES_MATCHING PATTERN *.h)
install(FILES src/cli/cli.h DESTINATION include/cidrel/cli)
install(FILES src/ledger/ledger.h DESTINATION include/cidrel/ledger)
install(FILES src/state/command.h src/state/ordered_key.h src/state/reply.h
              src/state/state_machine.h
        DESTINATION include/cidrel/state)
install(EXPORT cidrelTargets NAMESPACE cidrel:: DESTINATION lib/cmake/cidrel)
write_basic_package_version_file(cidrelConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/cidrelConfig.cmake cmake/Dependencies.cmake
              ${PROJECT_BINARY_DIR}/cidrelConfigVersion.cmake
        DESTINATION lib/cmake/cidrel)

file(STRINGS scripts/packages.txt library_packages REGEX "^build .*-dev$")
list(TRANSFORM library_packages REPLACE "^build " "")
list(JOIN library_packages ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PACKAGE_CONTACT "The Cidrel developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated, deduplicated command log for payments")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME cidrel)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The replica, the proxy and the command line.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "libc6 (>= 2.36), passwd")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/packaging/debian/postinst ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME cidrel-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "Libraries for applications with their own state machine.")
include(CPack)
