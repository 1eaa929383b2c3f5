pkg_check_modules(s3_packages REQUIRED IMPORTED_TARGET GLOBAL libcurl)
varve_add_library(varve_backup PkgConfig::s3_packages)
