//! Sets `host_has_ifma`, so that a CPU without AVX-512 IFMA reports its tests as ignored.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(host_has_ifma)");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") {
        println!("cargo::rustc-cfg=host_has_ifma");
    }
}
