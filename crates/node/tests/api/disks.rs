//! A disk of eras that hangs.

use std::sync::{Mutex, mpsc};

use crate::{raw, stage, until};

#[test]
fn b644_scrapes_do_not_wait_for_the_disk_of_eras_and_still_show_the_other() {
    let (stage, (_until_the_end, hung)) = (stage(), mpsc::channel::<()>());
    let hung = Mutex::new(hung);
    stage.core().disk.set_hook(move |_, path| {
        path.starts_with("store/eras").then(|| hung.lock().unwrap().recv());
        Ok(())
    });
    stage.run(async {
        let shows =
            async |disk| raw(&stage, "/metrics", None).await.1.contains(&format!("bytes{{disk=\"{disk}\"}}"));
        for _ in 0..3 {
            assert!(!shows("eras").await);
        }
        until(async || shows("store").await).await;
        assert_eq!(raw(&stage, "/v1/status", None).await.0, 200);
    });
}
