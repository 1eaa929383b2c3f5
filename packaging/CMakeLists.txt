include(GNUInstallDirs)

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES varve.sysusers DESTINATION lib/sysusers.d RENAME varve.conf)
install(FILES varve.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME varve)
install(FILES cluster.toml varve-openstack.conf
              monitoring/alerts.yml monitoring/dashboard.json monitoring/prometheus.yml
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(DIRECTORY ../docs DESTINATION ${CMAKE_INSTALL_DOCDIR})

install(DIRECTORY ../integrations/python/varve DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
foreach(service cinder-backup cinder-volume nova-compute)
  string(REPLACE - _ function run-${service})
  file(CONFIGURE OUTPUT varve-${service} CONTENT
       "#!/usr/bin/python3 -B\nfrom varve.openstack.services import ${function}\n\n${function}()\n")
  install(PROGRAMS ${CMAKE_CURRENT_BINARY_DIR}/varve-${service} TYPE BIN)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Varve maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "deduplicated, redundant, rewindable network disks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Varve serves NBD disks for virtual machines, and can rewind each to any recent write.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, etcd-client, qemu-utils, bzip2, unzip, xz-utils, zstd")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3, python3-libnbd")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
