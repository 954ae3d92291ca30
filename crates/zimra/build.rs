//! Aligns the program's code to huge pages in the file and in memory, for `src/huge_pages.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-zmax-page-size=0x200000,-zseparate-code");
}
